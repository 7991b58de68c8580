# Bug 72: a revoked nation's commands run until the satellite hears of it

Open. No fix is possible.

## How it showed
The review that listed the known bugs named it. In its test, a command that is on board runs an hour after its mandate was revoked, since no voter has had a contact.

## Why no fix is possible
A nation is cut off from its partners, and commands a satellite through its own stations. No partner has a contact before the window. The nation and the satellite see the same in two histories:
- The partners have done nothing. The brief wants the nation to keep tasking its share alone, so the command should run.
- They have revoked it. The brief wants the command refused.

A lease doesn't escape this. A mandate that partners must renew every *T* hours still runs for *T* hours in the second history, and stops after *T* hours in the first. It would bound the delay,
at the price of letting a cut, or partners' silence, revoke a nation with no vote.

## How far it is narrowed
Every nation that knows of a certificate puts it in its next segment, through any station. The satellite then drops the waiting commands, and [keeps to that if it loses its disk](bug-13-a-revocation-lost-with-the-disk.md).
A revoked nation's quota is frozen and not shared out, so a command that still runs takes nobody else's seconds.

## Tests
`TestARevokedNationsCommandNeverRuns` is expected to fail.
