# Bug 989: on a slow link, a new connection takes longer than the 10 s (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** After a cut of over 30 s, a link with a round trip of over about 2 s shows partners' orders later than 10 s.

**Cause.** TCP, TLS, HTTP/2 and the call take a round trip each.

**Why it is no limit.** News needs only half a round trip.

**Left to try.** No fix was tried. Send the first call with HTTP/2's preface, or resume the session.

**Expected to fail.** `TestANewConnectionOnASlowLinkAnswersWithinTenSeconds`. The test is of one call, and not of a whole feed.
