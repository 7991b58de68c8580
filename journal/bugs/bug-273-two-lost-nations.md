# Bug 273: two lost nations of four could never come back

## How it showed
Two nations of four lost their disks, and each asked for a new life. Both motions stayed at "2 of 3 needed" for good.

## Cause
A halted nation showed partners nothing, not even its vote for its own life. And it signed nothing in the sequence of rulings, which needs three of four. A new life is a ruling.

## Fix
| option | verdict |
|---|---|
| A halted nation signs as any other | Two that have forgotten a lock, and one that never had it, give a place a second ruling (`FOLLOW_ONE` in `spec/sequence.pml`). |
| It signs only its own new life | Safe with no liar, but it uses up the room for one even where a single nation is lost. And a lock on another subject blocks it for good. |
| **It signs what all that await no new life have signed** | Chosen. Every earlier quorum has one of those. While they are a quorum by themselves it changes nothing. |

The others must then leave a split ballot without a quorum, so a ballot counts as stalled once all of them have reached it.
A halted nation that has asked for a life now answers the poll for certificates, with its assents and the votes for new lives.

## Still a limit
A life needs a majority's votes, and a halted nation casts only its own. So three of four, or five of seven, need a new Accord.
