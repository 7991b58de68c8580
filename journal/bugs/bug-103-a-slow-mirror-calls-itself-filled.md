# Bug 103: a mirror that was slow to save called itself filled

## How it showed
`TestSiblingsThatCannotCopyDoNotKeepAMirrorFromFilling` failed by chance in [the work that did not land](../work-that-did-not-land.md), and the same
rule was here. A replica that had just started listed none of a partner's orders, where it should have said 503 `refilling`.

## Cause
A mirror counts as filled once it is level with its siblings and nothing has come for three seconds. It measured that by what it had saved. On a
busy machine the first chunk can wait longer than that.

## Fix
The three seconds don't run while a chunk is being taken in. They are also judged after the siblings have been asked, which may itself take long.

## Tests
`TestAMirrorThatIsSlowToSaveDoesNotTakeItsPartnerForSilent`.

## Cost
A starved replica says `refilling` for longer.

## Review
The fix counted only chunks from the partner itself. One that came through a third nation still passed for silence while it was being saved.
Both count now (`TestAMirrorThatIsSlowToSaveDoesNotTakeARelayForSilent`). A chunk that takes over three seconds to cross a thin link is still
not news until it has come; lists then name the partner as `unheard`.
