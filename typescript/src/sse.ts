const NEWLINE = 10;

/**
 * Splits an answer into the server-sent events that a node writes, whose data is one line. Each line is decoded by itself, since an id
 * that was cut from a longer string would keep all of that in memory.
 */
export class SseParser {
  #unfinished: Buffer[] = [];
  #event = "message";
  #id = "";
  #data: string | undefined;

  constructor(private readonly hear: (event: string, id: string, data: string) => void) {}

  take(chunk: Buffer): void {
    let start = 0;
    for (let end = chunk.indexOf(NEWLINE); end >= 0; start = end + 1, end = chunk.indexOf(NEWLINE, start)) {
      if (this.#unfinished.length === 0) {
        this.#line(start === end ? "" : chunk.toString("utf8", start, end));
      } else {
        this.#line(Buffer.concat([...this.#unfinished.splice(0), chunk.subarray(0, end)]).toString());
      }
    }
    if (start < chunk.length) this.#unfinished.push(chunk.subarray(start));
  }

  #line(line: string): void {
    if (line === "") {
      if (this.#data !== undefined) this.hear(this.#event, this.#id, this.#data);
      [this.#event, this.#id, this.#data] = ["message", "", undefined];
    } else if (line.startsWith("data: ")) this.#data = line.slice(6);
    else if (line.startsWith("id: ")) this.#id = line.slice(4);
    else if (line.startsWith("event: ")) this.#event = line.slice(7);
  }
}
