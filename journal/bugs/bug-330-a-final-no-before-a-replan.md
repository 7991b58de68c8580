# Bug 330: a final `no_pass` just before a replan

Fresh elements count at once, but each nation [replans its contacts](../replanning-contacts.md) afterwards. An order that comes in between could be refused `no_pass` for good, though a replan then brings a contact that would do.

## Cause
A refusal waited for a replan only if a recheck has ruled out a contact that would have served the order (`missingFor`). Nothing said that a later contact may yet move forward.

## Test
`TestNoRefusalIsFinalWhileAFreshOrbitsContactsAreReplanned` failed before the fix. It demands that a request which is granted after the replan not be refused for good just before it.
The test words the replan itself, and doesn't work it out from the elements.

## The fix
For an hour after fresh elements, a refusal that another contact could change is `timetable_pending`, as it is for an added satellite (`replanning`). The hour outlasts the tracker's pause of half an hour between replans.
After it, a nation is still awaited while it has a contact ahead that the orbit rules out, as one that is cut off has.

We did not have each nation say that its contacts stay. That would end the wait in a second, but it takes a new notice from every nation for each day's elements, which now cost no commit at all.
The price is that for one hour a day some refusals say "try again" in vain. No grant is lost by that.
