# 543: a sound majority answers nothing while one of a pair is away

**Open. Found by** a model that tested replicas under faults, 3 runs of 3.

**Cause.** A pair works with nobody else until both agree to part. That is what lets it restart without the third.

**Not tried yet.** Once a quorum of stations holds every answer (bug 502), that may guard against old disks in the pairs' place.

**Test.** `TestASoundMajorityAnswersWhileOneOfAPairIsCutOff` is expected to fail.
