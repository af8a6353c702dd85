# Who says where a read ends

## The problem

A leader's page said nothing of the stream's ends, and only an empty page showed one. Each interface had its own way around that, and four of them were [wrong in plain use](bugs/reads-guess-where-a-stream-ends.md).

## Options

| option | verdict |
|---|---|
| Mend each guess: compare the right sizes, and ask for the head first. | A head and a page are two moments. A stream that keeps one event can change between any two requests, so a head with its last event would stay a guess. |
| Add the ends to every page. | The clients of earlier releases could not read it. |
| A read asks for the ends with a flag, and gets a new kind of page. | Chosen. Earlier nodes ignore the flag, and earlier clients never get the page, so it needs no cluster version. A relay passes bytes on unread. |
| Put the ends in the HTTP answer too. | It was not needed. A short answer without `"more"` is now the leader's word for the end, and a scan whose first page is full asks for the head once. |

A leader that serves reads before its mark has committed does not know the end, and names none. The client then goes by empty pages, as it does with a leader of 0.4.0.

A read that reaches the end also saves the request that used to fetch the empty page. The gain was not measured.

## The check

`ReadModelTest` has one writer for each of four streams: large events with erasures, a limit of one event, a limit of 2,500 with long appends, and truncations. It keeps the least and the most that each stream can have reached. Every answer of Java, HTTP, TypeScript's `read` and `scan`, gRPC and the command line must be a run without a gap, which begins and ends at a state between those two, or says that it was cut.
