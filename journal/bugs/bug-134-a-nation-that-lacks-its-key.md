# Bug 134: a nation that lacks its new key is not heard (open)

## How it showed
A reader of the documents found it as an exception with no bug behind it. A nation saves an order while cut off, and is granted a new key. When its link is back,
partners don't see the order until an operator has given it that key. Their lists name it as `unheard`, so no answer is wrong.

## Cause
Since [bug 59](bug-59-a-stolen-charter-key.md), nobody takes a head that lacks its nation's new key.

## Fix
We know of none. Until it has the new key, the nation can sign only what a thief of the old one can, with any date. To hear it is to hear the thief.
An operator avoids the wait by installing the key before the vote.

## Tests
`TestANationThatLacksItsNewKeyIsStillHeard` is expected to fail.

## Cost
None.
