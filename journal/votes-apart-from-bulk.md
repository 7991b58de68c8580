# Votes apart from bulk

**The problem.** A vote travelled only in its voter's authority log, behind every deed that the voter had made. A borrower that asked for
every other second swelled its lenders' logs until they were read at their allowance. The votes to revoke it lay 12 minutes back, and each
lender reported the other for writing too fast. Certificates could already overtake a backlog, but there is none until someone has the votes.

Bounding what a borrower can ask for doesn't cure this: a long cut or a thin link makes a backlog too. So the test makes one with
administrators' gifts, 600 from each of two voters, on links of 0.8 Mbit/s.

| | from the proposal until all three nations have the ruling | the proposer's deeds that its seconder had by then |
|---|---|---|
| before | 36 s | 600 of 600 |
| after, two runs | 0.8 s, 1.7 s | 0 |

With the accused's own log paused after 281,600 deeds, on fast links, both voters had the ruling in 1.1 s.

## What we chose
Each leader polls each partner once a second for a **bulletin**: the certificates and all nations' open votes that it knows of. They are
signed, so a third nation relays them just by listing them. An unchanged bulletin costs a hash.

We built only this. The others we weighed on paper.
- **A third signed log.** It would need its own heads, checkpoints, relays and rules for a lost disk. Votes need no order, and one nation's
  flood of them would be a backlog again.
- **Polling only when a log is behind,** as certificates did. The call was made from the code that takes chunks in, so whatever stalled that
  stalled it too. And a nation that is level with its relay may still lack a vote that lies in the relay's own backlog.
- **The logs' connection.** A stream may have 4 MB in flight, which is 40 s of the test's link, and an answer would queue behind it.

A nation may have 1,024 open votes, and a bulletin holds 256 notices. So nations take turns in it, newest first.

## Votes that wait for deeds
A ledger leaves out a vote until it has the deeds that the vote claims, or one liar could raise the cut. At first that seemed to bring
the backlog back, since the accused controls who gets its deeds. But the honest voter that has seen most finds every honest vote credible, and its
certificate goes out in the next bulletin. So the rule stayed. It does leave a delay if that very voter is cut off before it hears the others.

## Blame
A reader can't tell a flood from a log that borrowers made an honest nation write. So a log that outgrows its allowance is read slowly, with a
warning, and is no incident. The allowance exists to bound the disk, and logs are kept by mission time, so it now runs on mission time too:
600 deeds a second at real speed, and 60 times that in a usual drill. 30,000 notices of 250 bytes were not in after 10 s under the old rule.

Timetables still travel in the log. They are published two days ahead.

Votes have since come to [name deeds by their contents](naming-deeds.md), and are counted without waiting for any.
