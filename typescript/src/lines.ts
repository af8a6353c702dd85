const NEWLINE = 10;

/** Splits an answer into lines. Each is decoded by itself, since a part that was cut from a longer string would keep all of that in memory. */
export function lineSplitter(hear: (line: string) => void): (chunk: Buffer) => void {
  const unfinished: Buffer[] = [];
  return (chunk) => {
    let start = 0;
    for (let end = chunk.indexOf(NEWLINE); end >= 0; start = end + 1, end = chunk.indexOf(NEWLINE, start)) {
      if (unfinished.length > 0) hear(Buffer.concat([...unfinished.splice(0), chunk.subarray(0, end)]).toString());
      else hear(start === end ? "" : chunk.toString("utf8", start, end));
    }
    if (start < chunk.length) unfinished.push(chunk.subarray(start));
  };
}

/** Splits an answer into the server-sent events that a node writes, whose data is one line. */
export function messageSplitter(hear: (event: string, id: string, data: string) => void): (chunk: Buffer) => void {
  let [event, id, data] = ["message", "", ""];
  return lineSplitter((line) => {
    if (line === "") {
      if (data !== "") hear(event, id, data);
      event = "message";
      id = data = "";
    } else if (line.startsWith("data: ")) data = line.slice(6);
    else if (line.startsWith("id: ")) id = line.slice(4);
    else if (line.startsWith("event: ")) event = line.slice(7);
  });
}
