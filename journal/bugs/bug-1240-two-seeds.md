# Bugs 1240 and 1241: two seeds of 20,000

The rules of `e99a9b08` were played on 18,000 ordinary seeds from 60000000 on, and 2,000 treacherous ones from 1000060000400 on. Two failed.
These seeds mix in the desk's features, so ledger 44 can't play them. Whether it has either fault is not known.

Since earmarks were deleted and searches look at the sky less often, both seeds play other runs, and pass. **That is no fix.** Both still fail at `5fe0ea4c`:

```sh
git worktree add ../before 5fe0ea4c && cd ../before
go run ./cmd/boreal simulate --story --seed 60007056   # 1240
go run ./cmd/boreal simulate --story --seed 60007665   # 1241
```

## Bug 1240: an order ran late

`runs_once` broke: order 22 of nation 2 ran 126 s late on satellite 0, and so did another beside it.

The story says that the satellite's clock was wrong twice, by -80 s and by -103 s. The first of those was a freeze. At t=5021 the clock showed 4918 and the uptime 4941, so the owner's ceiling stood at 4948, within the leeway of the start at 4895.
The owner had no contact between the freeze and the run. So this is the first case of [bug 1124](bug-1124-an-old-freeze-hides-a-slow-clock.md), which has the fix.

**Test.** `TestASatelliteThatWasFrozenSinceItsLastContactRunsNothingLateWhenItsClockIsSetBack`.

## Bug 1241: the only undisturbed grant did not run

`enough_happened` broke. The grant is order 41 of nation 0, which has one share in 102 of an uplink of 600 bit/s.

| t | what happened |
|---|---|
| 3172 | Nation 0 is cut off, and its partners carry a grant of mandate 2 for it |
| 4429 | It grants the order for t=6206, under mandate 1. Its last contact before that begins at 4982 |
| 4940 | A partner takes the grant up to the satellite |
| 4979 | The nation hears of that grant and of mandate 3's, after the contact's cutoff |
| 4994 | Its booked segment has the order, but under mandate 1, so nothing is loaded |
| 5004, 5015 | Its two replies, of 475 and 442 bytes, are partial. Each has a certificate, and neither has the order |

The first guess was that the grant had counted on a contact that could not carry it. It fitted until the rulings came. That is the open part of [bug 515](bug-515-a-proof-outgrows-its-contact.md), and the limit on a change of key in `docs/limits.md`.
The auditor's `deliverable` allows for neither, and was not widened.

**Cause.** The nation's share was about 500 bytes, and a certificate took over 300 of them, though nearly all the contact's 25 kB went unused. A booking that is too small has a larger one beside it, but a reply had nothing of the kind.
No third reply followed, because the satellite had then heard the nation under its new mandate, and asked no more.

**Fix.** A reply has the share for its commands, and its certificates beside that (`Answer`). The station charges those to the owner's allowance of brief replies, of which they may take half, or 4 kB (`station/replies.go`).
So no owner can send more than it could before, and none has less room. No message or rule of `Apply` changes. A station of the last release may refuse the longer reply, and then sends a shorter one, as it does with any that doesn't fit.
With that change alone at `5fe0ea4c`, the seed plays as before until t=4994. The reply then has 806 bytes and all four commands, and order 41 runs.

| not built | why |
|---|---|
| Reply again until the segment is whole | The first reply had used up the share, so the station would refuse the second |
| Send the certificate first, in a brief reply | Only among three nations does a certificate fit one |
| Let a reply borrow the contact's spare room, as a larger booking does | It would take room from owners whose replies come later, such as after a restart |

**Tests.** `TestAReplysCertificatesTakeNoGrantedOrdersRoom` and `TestAReplysCertificatesTakeHalfOfItsOwnersBriefRepliesAndNoneOfItsShare`. Each fails without the fix. Over 4 kB of certificates still take the share, which is bug 515.
