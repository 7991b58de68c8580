# A file of orders is checked whole, and nothing in it is guessed

**The problem.** Desks keep targets in spreadsheets. `--file` took only JSON, sent the good rows beside a bad one, and orders could be found and cancelled only one by one.

| question | chosen | not chosen, and why |
|---|---|---|
| who reads the file | One package, in the command and behind `POST /v1/order-files` | A second reader in the console would drift. Only the node: a large file would have to fit one request |
| a column that is no field | An error, unless it is listed to be ignored | Passing over it turns `not_aftr` into "any time" |
| a row without an id | A hash of all rows and the label, and the row's number | A random id orders twice after an interruption. A hash of the row alone would answer next week's sheet with last week's order |
| `01/02/2027`, `1.000` J | Refused | A file's other rows often settle it, but then adding a row could change what the others mean |
| cancelling by filter | The client lists, and sends ids | On the node, a retry would also cancel what was ordered meanwhile |
| finding by label | A scan | An index costs every order a write, and the scan of 100,000 takes 0.24 s |

A sheet of three rows was saved in 73 ways. 33 gave the same orders. 17 had another note, or none, and so other ids. 23 were refused with the cause, among them `9 Jan 2027`, which is now read. None was misread.

Two nations of three replicas and 240 satellites ran on two cores, with the command and no real fsync. One run, in seconds:

| | 100 orders | 100,000 |
|---|---|---|
| read, check and submit | 0.08 | 20.1 |
| find one by label and note | 0.04 | 0.24 |
| export CSV; GeoJSON | 0.02; 0.04 | 1.3; 2.4 |
| cancel by label | 0.07 | 16.0 |
