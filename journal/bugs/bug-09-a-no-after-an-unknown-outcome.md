# Bug 9: a final no could follow an unknown outcome

## How it showed
A 4xx promises that nothing changed. Yet a 429 or a 401 came for a command that had been applied, a policy was applied twice and undid
a later one, and the Go client reported 409 for a gift that a paused replica then gave.

## Cause
Three places tried again after an attempt whose outcome was unknown, and passed off the last try's answer as that of the whole: the node's
proposer, the Go client, and the console's order form. A fourth, the vote, checked the caller's token again after the commit, so a vote that
shared a commit with its token's revocation was cast and answered 401.

## Fix
- The proposer no longer sends a batch again. An unknown outcome is a 503. (Raft's layer still resends what is *certainly* lost.)
- The client holds back a write's no until its other attempts have ended, for up to 5 s. If one of them succeeded, that is the answer. If one
  is still out, or ended in a 5xx or a broken connection, the error is no `Problem`, and says so. The same goes for a no inside a batch's answer.
  Only `malformed`, `too_large`, `forbidden` and `id_reused` pass at once, since every attempt gets those.
- The console keeps the earlier attempt's doubt.
- A vote's answer is read from the replica's own copy, with no second check.

## Tests
`TestNo401ForACommandThatWasApplied`, `TestNo429FollowsAnUnknownOutcome` and `TestAPolicyIsNotAppliedAgainOverALaterOne` in `node`;
`client/doubt_test.go`; and with real processes `TestAGiftThatAPausedReplicaMayStillGiveIsNotReportedRefused` and `TestNo401ForAVoteThatWasCast`.
A step of the console's `TestShift` covers its form.

## Cost
A command that is in flight during a slow election now gets 503, where the replica tried twice more; the client sends it again. A true no,
even for an invalid value, is reported as unknown if another attempt of the same call got no answer, and may take 5 s. The next call gets the plain no.

## Review
Reading the proposer, the client and the batch's answer found no other no that follows an unknown outcome. The console's change had no test, and now has.
The tests of the gift, the 401 and the 429 are stricter than the reproductions: each fails on any final no, where those wanted one kind of no, or its harm.
