# Bug 781: a moved station's old process vouched for a disk from before the move

A model that tested the operator's tools moved a station, left its old process running, and rolled the nation back. In 3 runs of 3 a saved order got 404, and its window was granted again.

**Cause.** Nobody told the old process of the roster. It had the station's key and an old copy, and the old disk listed its address.

**Fix.** The replicas call a moved or removed station's former address until it has heard, for up to a day and a half. It passes the roster on in its next handshake, and the caller then drops that connection and dials the new address.
A replica that restarts gives those calls up. An old process that never hears is as a station whose disk has gone back.

**Test.** `TestTheOldProcessesOfMovedStationsVouchForNoOldDisk`.
