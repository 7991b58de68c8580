# Bug 330: a final `no_pass` just before a replan

**It is open.** Fresh elements count at once, but each nation [replans its contacts](../replanning-contacts.md) afterwards. An order that comes in between can be refused `no_pass` for good, though a replan then brings a contact that would do.

## Cause
A refusal waits for a replan only if a recheck has ruled out a contact that would have served the order (`missingFor`). Nothing says that a later contact may yet move forward.

## Test
`TestNoRefusalIsFinalWhileAFreshOrbitsContactsAreReplanned` is expected to fail. It demands that a request which is granted after the replan not be refused for good just before it.
The test words the replan itself, and doesn't work it out from the elements.

## What a fix needs
None has been tried. The refusal should be `timetable_pending` until each nation has replanned, as it is for an added satellite. So a nation whose contacts don't move must say so, or the wait must have a bound.
