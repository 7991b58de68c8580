# Bug 750: a station's name failed for a namesake, and in a repeated removal

A model that tested the operator's tools saw it once.

Nations add stations without asking each other, so two can have one name, and each look-up took the first. `boreal station` now tells them apart by its key, `close` and `open` prefer the nation's own, and any other look-up in the charter asks for the number.

A repeated `remove-station NAME` exited 1, since the roster no longer listed the name. It now lists former stations under `removed`.

Tests: `TestAStationIsToldFromItsNamesakeByItsKey` and `TestRemovingAStationByItsNameIsSafeToRepeat`.
