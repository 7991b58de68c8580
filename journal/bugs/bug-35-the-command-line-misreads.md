# Bug 35: the command line misread, and hung

## How it showed
A charter's `share: 2.9` was 2, `010` was 8, and a cutoff that was left out was 0. `order submit --file` ignored the flags beside it.
The same `order submit --id x --not-before 2h` again was told to choose a new id, which orders twice. `backup` waited for ever for a paused replica.

## Cause
YAML's rules for numbers are not a reader's. Times such as `2h` were counted from each sending. `backup` stopped its timer once it had connected.

## Fix
- Every number of a charter is held against its text, and one that is missing is an error (`charter/numbers.go`). So are an empty entry in a
  list and a second document in the file, both of which were dropped.
- `--file` is refused beside any flag that describes an order.
- If an order of that id exists, times are read as of when it came, give or take the time that sending may take.
- `--timeout` bounds each silence of a backup.

## Tests
`TestBrokenChartersSayWhatIsWrong`, `TestCommandsDoWhatTheirFlagsSay` and `TestABackupGivesUpOnASilentReplica`.

## Cost
A charter must now spell out numbers that are 0, but for `drag`. A second command with the same id whose times differ by less than 15 wall
seconds' worth (or a longer `--timeout`'s) is taken for a retry, and shows the first order.

## Review
A retry was still told to choose a new id if the first command had needed more than 15 s to get through, as a longer `--timeout` lets it. The allowance now follows
`--timeout`, and `TestCommandsDoWhatTheirFlagsSay` has the case. Nothing broke the charter's numbers or the backup's timeout. No existing test was changed.
