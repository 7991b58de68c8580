# Bug 59: a stolen charter key could vote, fork and halt its nation for ever

## How it showed
Long after its mandate had been revoked and replaced, a head that the charter key signed halted the nation. Reading showed that the key could also vote, and fork the nation's logs at any partner.

## Cause
A grant replaced the key for commands and deeds, but logs and votes were only ever checked against the charter.

## Fix
A grant on all satellites makes its key the nation's *voice* (`escrow/voices.go`). Heads and votes still bear the charter key, so one who hasn't heard of the grant can check them. They bear the voice too.
- **Logs.** Whoever knows of the grant refuses a head without the voice, and blames nobody. A copy that only the old key signed, and that the voice contradicts, is erased and fetched again. So a fork ends too. Only the owner's own stream causes that.
  Certificates also travel outside the logs, so two nations with new keys don't refuse each other for ever.
- **Halts.** A head without the voice proves no loss. That alone let a ledger that was rolled back to before the grant go on granting, which the simulator found (seed 590256).
  So each replica of each partner has one *say* after a change of voice, before it is sent anything (`ledger/says.go`). What it holds then can halt the nation. One overruling after the grant ends that for good.
- **Votes.** A ledger drops the open votes that lack the voice. Certificates could not be judged so: those who knew of the grant would refuse one that others had taken, and disagree for good.
  Instead each vote names the voices that its voter knows of, and no vote makes a majority with one that names a voice which it lacks. That needs nothing but the certificate.
- **Countersignatures.** Every book must judge a deed alike at any time, so none can just refuse the old key. Instead a witness signs, with the deed, a *roll*: the mandate whose key it knows each of the giver's witnesses by (`escrow/panel.go`).
  A quorum must have signed one roll, each with the key that it names. So the old key makes no quorum with any witness that knows of the grant. A book that lacks the grant treats the deed as one under a mandate that it doesn't know.
  The giver's log and every segment bring the certificate first. The old keys of a whole quorum, together with a lying giver, can still forge a deed.
- A grant that names no key keeps the present one. It used to bring back the charter's.

## What that left open
- **The thief can complete a motion** whose other votes were all cast before the voters knew of the grant.
  That looks just like a true certificate that comes late. Whoever has not heard of the grant must take it, so the others must too, or they would differ for good.
  [A second round of signatures](bug-43-old-votes.md#fix) did stop it, but kept a majority's votes from revoking a thief once a voter was cut off, and was dropped.
- **An accomplice that has not called since the grant can use its say** to halt the nation once. It looks just like a partner that was cut off with proof of a loss.
  Take two runs. In one the nation's disks were rolled back, and only one partner, since cut off, has the head of the lost entries. In the other nothing was lost, and a thief signs that same head for that partner.
  The nation has the same ledger and gets the same bytes in both, and no other partner knows anything. So it halts in both or in neither. In neither, it would deny orders that it had saved, and call ones that ran expired.
  A halt costs one overruling, so we keep it. A deadline for the say would only choose "neither" for a long cut.
  That still holds after a plain grant. But a new life assumes the loss, so it needs no say, and a revoked nation may now ask for one: that is the runbook's way after a theft.
  To treat every reinstatement as a new life would not do: with no number drawn, a ledger from before the grant would begin the same life again.
  We also found that the next routine change of key gave the charter key its say back. A say now needs a key of the present life.
- **A replica's or a station's key can't be revoked.** They are the charter's, and to replace them is to amend it. We did not attempt that then. [Rosters](../rosters.md) have since done it.

## Tests
`TestTheKeyOfAMandateThatHasEndedHaltsNobody`, the tests in `ledger/voices_test.go` and `panel_test.go`, and on real processes `TestANewKeyEndsWhatAThiefOfTheCharterKeyBegan`.
Also `TestAReplacedKeyCompletesNoMotionFromBeforeTheGrant`, `TestAReplacedKeyHaltsNobodyThroughAnAccomplice` and `TestARosterShutsOutAStolenReplicaKey`.

## Cost
Nothing changes until a nation has a new key. Then:
- Each of its heads and votes has 102 more bytes and one more signature for each later key, up to four. Each other nation's vote has about 38 more bytes.
- A replica that lacks the new key isn't heard by partners and can't vote. So the check `partners_within_10s` now counts from when a late key came (seed 590814). In an Accord of one or two, a grant to a key that is lost can't be mended, since that needs the nation's own vote.
- The deeds of those whom it witnesses have up to 24 more bytes. Its replicas countersign only with the new key, and the auditor allows for that while the key is late.
  A witness's signature is no use to a giver until both know of the same grants.
- The nation must cast its open votes again.
- A relay's copy from before the grant counts only once a head with the voice follows it. It is held in memory until then, up to 16 MiB of each log (`TestLogsFromBeforeANewKeyComeThroughARelay`). [More is fetched twice](bug-132-a-long-log-from-before-a-new-key.md).
  A quiet log gets [an entry after the grant](bug-109-a-quiet-log-after-a-new-key.md).
- The deeds that the thief had published stay, but [not its other notices](bug-154-a-thiefs-word-outlives-its-fork.md). The mirror keeps only what the log still reaches.
- Each say is one command. A fork that a partner has taken halts the nation until it is overruled, even if it shows only after the grant.

Votes and heads have new fields, and an older program would refuse such a vote, so the wire version rises.

## Review
The fix harmed honest nations in four ways. Each test failed before its mend.
- **A liar could keep itself from being revoked,** by a vote that named keys which other voters had lost. Their votes were struck out. Now its own is, if that keeps more (`TestALiarCannotStrikeOutVotesByNamingLostKeys`).
- **An honest vote that named a key which was then found lost** could not count beside that nation's, nor be cast again. Now it can be (`TestAVoteThatNamesALostKeyCanBeCastAgain`).
- **Authority from before the grant could not be relayed** beyond 256 notices. It is now held like claims, and the leader tells the ledger that it was vouched for (`TestLogsFromBeforeANewKeyComeThroughARelay`).
- **A true copy was erased as a fork,** if it came from a replica without the key, and a sibling with the key was a moment behind. A contradiction must now last 5 s (`TestAReplicaThatIsAMomentBehindDisownsNothing`).

Two open parts had no expected failure, and now have. Neither was mended: each looks just like an honest partner that is late.
A grant to a lost key in an Accord of one or two still can't be mended, and has no test.

The changed checks stand:
- The wait for a late key is a real loss of availability, which any fix must have: until then the nation has only what the thief has. The excuse covers only that nation's logs, from the grant until the key is in.
  Seeds 2520144, 2520248, 2520396 and 2520407 failed until bug 109 was fixed, and pass without the excuse.
- The simulator may pass over `ErrReplacedKey`, since a nation that goes unheard still breaks `partners_within_10s`.
- `w.hear` swaps certificates once, as the feeds do, and still returns a second refusal.
- `--keep-token-file` keeps tests of other things at work. `TestARestoreBringsNoRevokedBootstrapSecretBack` restores without it.

A second review read the roll, and found no way past it. `TestAReplacedKeyCountersignsNothing` fails if witnesses go by their charter keys, and also if they don't sign the roll.
On real processes, four nations had 15 grants under load and cuts, and all had the same 2,103 deeds, with none in transit. A witness with one replica that lacked the key signed all of 812 gifts.
The auditor's excuse for a witness's late key covers only a grant on all satellites, until the key is in. No thief of a witness's key was tried on real processes.
