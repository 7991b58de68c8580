# Streams that prove their end

## The problem
Behind nginx 1.22 at its defaults, a replica was killed during `boreal backup`. The command said "Saved", and 6.9 MB replaced the last good backup of 57 MB.
nginx speaks HTTP/1.0 to its upstream, where an answer of unknown length ends with its connection. It passed that on as a whole chunked answer.
The client trusted HTTP's framing, though a backup has always had a last block and a running checksum.

The whole kind, tried through a real nginx with a relay behind it that cuts an answer:

| stream | before | now |
|---|---|---|
| backup | passed for whole | the client reads it with the reader that `restore` uses (`client/backup`) |
| export as CSV or GeoJSON | passed for whole | it must end with its closing line; for CSV that is an empty one, outside quotes |
| a list, or any long JSON answer | a final error, "makes no sense" | a broken attempt, which is tried again |
| watch | nginx held its events back until a buffer was full, so the client gave up on it | `X-Accel-Buffering: no`. An event's id already counted only after its empty line |
| snapshot between replicas | sound: it is the backup's stream, and was read to its last block | the same |

## Options for the end of a CSV
| option | verdict |
|---|---|
| `Content-Length` | It needs the whole export first: about 200 MB for a million orders, in memory or on the replica's disk |
| HTTP trailers | HTTP/1.0 has none |
| A last row such as `# end` | Spreadsheets show and sort it as an order |
| A marker only on request | Two forms of one export, and a saved file proves nothing |
| **An empty last line** | Spreadsheets and CSV readers pass over it. A note may hold empty lines, so the reader also counts quotes |

## Clients that check nothing
`curl`, Prometheus and earlier releases' commands can't be mended from here. So the replica sets `SO_LINGER` to 0 on an HTTP/1.0 connection, and clears it only when the answer is all written.
The kernel then resets the connection even after SIGKILL, and nginx breaks off its own answer. A relay that turns a reset into a close defeats this, so it doesn't replace the checks above.
The first try did nothing: the listener wraps its connections, and the type assertion failed silently. Only the test with a real nginx and a real kill showed that.

## Interruptions
- The draft of a backup was a named file, which SIGHUP, SIGQUIT and SIGKILL left behind with the nation's targets in it. Catching more signals can't cover SIGKILL.
  So `durable` now writes every file with `O_TMPFILE`, and names it only when it is whole.
- A command that was blocked on a pipe or a terminal swallowed the first SIGINT or SIGTERM, so `timeout` and systemd could not end it. It now has two seconds to report, and then exits with 1.
- `restore` ignored the first signal, and a failed one left part of a ledger in its folder. It now stops and removes that. After SIGKILL the part stays inside the replica's own folder until the next try.
