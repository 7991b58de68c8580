# Bug 132: a long log from before a new key never came through a relay

## How it showed
A reader of the documents found it as an exception with no bug behind it. A nation could reach a partner only through a relay, and lacked over 16 MiB of its log from before a new key.
It got none of that, and nothing later either. Nor did it if a shorter log took over 8 s to cross.

## Cause
Such entries count only once a head with the new key follows them, and were held in memory until then. When room or time ran out, all were dropped, and the next try began at the same place.

## Fix
Beyond 16 MiB only each chunk's last hash is kept (`chain.Trail`). Once a head vouches for those, the rest is fetched again, and each chunk that ends at such a hash is taken as it comes.
A relay that takes over 8 s is followed on the side, like any slow one, so that it can't keep the nation from the others.

## Tests
`TestMoreFromBeforeANewKeyThanMemoryHoldsComesThroughARelay` and `TestALogFromBeforeANewKeyComesThroughASlowRelay`.

## Cost
What is over 16 MiB crosses twice, and a slow relay's first 8 s once more. That can take over 10 s (bug 74). Each slow relay can have 16 MiB held for a log, and 3 MiB of hashes.

## Review
Read, and nothing found. A chunk of the second fetch is taken only if it ends at a hash that was vouched for. If a relay cuts its chunks differently then, each try still gains 16 MiB.
Both tests fail without the fix, and no test was changed. It was not tried with real processes.
