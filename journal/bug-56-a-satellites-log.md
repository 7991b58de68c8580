# Bug 56: a partner could fill a satellite's disk with its log

This is the satellite's part of the bug.

## How it showed
A refused command added many times its own size to the log. That is never trimmed, and a satellite falls silent when it can't be written.

## Cause
A refusal's line listed all of the command's epochs, which are the sender's to pad. And even a bare command of a dozen bytes makes a line of a few hundred, with no bound on how many.

## Fix
A refusal lists at most eight stretches, and a cancellation of an unknown command none. Each mandate has an allowance of 200,000 new commands, which refills by one a second, and every eight
stretches count as one more. Commands beyond it go unanswered, so their owner sends them again. Lines about rejected segments have such an allowance too.

## Tests
`TestARefusedSegmentDoesNotSwellTheLog` and `TestEndlessRefusalsUseUpOnlyTheirOwnersPartOfTheLog`.

## Cost
None to an honest owner, which has at most one order for each second, unless it seals and cancels faster than that for days. The log is still never trimmed: a hostile partner adds
some tens of megabytes a day to it, and has a new allowance after each restart.

## Review
Both tests fail without the fix. The allowance only slows the log's growth, so the bug stays among the known issues: `TestAPartnersRefusalsDoNotStayInTheLogForEver` is expected to fail.
