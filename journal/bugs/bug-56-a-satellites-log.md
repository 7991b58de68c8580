# Bug 56: a partner could fill a satellite's disk with its log

This is the satellite's part of the bug.

## How it showed
A refused command added many times its own size to the log. That was never trimmed, and a satellite falls silent when it can't be written.

## Cause
A refusal's line listed all of the command's epochs, which are the sender's to pad. And even a bare command of a dozen bytes makes a line of a few hundred, with no bound on how many.

## Fix
A refusal lists at most eight stretches, and a cancellation of an unknown command none. Each mandate has an allowance of 200,000 new commands, which refills by one a second, and every eight
stretches count as one more. Commands beyond it go unanswered, so their owner sends them again. Lines about rejected segments have such an allowance too.

## Tests
`TestARefusedSegmentDoesNotSwellTheLog` and `TestEndlessRefusalsUseUpOnlyTheirOwnersPartOfTheLog`.

## Cost
None to an honest owner, which has at most one order for each second, unless it seals and cancels faster than that for days. A hostile partner still adds
some tens of megabytes a day to the log, and has a new allowance after each restart.

## Review
Both tests fail without the fix. But the allowance only slowed the log's growth.

## Trimming the log
A log that has reached 128 MiB now becomes `satellite-N.earlier.jsonl`, in place of the one before, and a new one is begun. That is in `logbook`, so stations do the same. The auditor and `bench/promises`
read a folder's logs by name, and so get both files in order. No drill writes nearly so much.

We trim by size, and not by age. An age would bound the disk only as well as the allowance does, and a clock that leaps would erase the log. So `TestAPartnersRefusalsDoNotStayInTheLogForEver`, which set
the clock on by two years, was rewritten: a partner now writes 384 MiB of refusals, the first must be gone from the folder, and the folder must stay within its bound. It fails without the fix, as do
`TestAFullLogBecomesTheEarlierOneAndNoLineIsLostOrRepeated` and `TestLinesBeforeTheEarlierLogAreGoneForGood`.

The cost is history. By calculation, 128 MiB is about a month of an average satellite's lines, two days of a crisis, and a day of a hostile partner's, or less in its first burst. No decision rests on the log, and the ledgers
keep each order's ending. A state that is put back from before the earlier log repeats the lines of its last 16 commits. A satellite whose disk is smaller than [deploy.md](../../docs/deploy.md) asks for still falls silent when that is full.

## Review of the trimming
Nothing broke. Three real satellites' logs were padded to just under the limit, and filled under load while the satellites were killed. Each of the 305 orders that ran is in the two files once.
No kill was aimed at the change of files itself, and no station's log was filled. The tests fail without the fix.

The rewritten test no longer wants an old line gone from a log that is nearly empty. That was one way to mend the bug, and no promise. It is stricter about the disk, which the old one never measured, and it also wants the
newest 128 MiB kept. It now runs only with `BOREAL_LONG=1`, as in CI.
