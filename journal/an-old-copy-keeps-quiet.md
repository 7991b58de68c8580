# An old copy keeps quiet

A nation that was restored from a backup halted, and went on publishing timetables. Partners took them if only the other log had
lost entries. They then showed the newer disks a signature that those lacked, and the newer disks halted too.

To stop at the halt is not enough, since the first timetable can go out before it. We thought of a quiet time after every
start, but each honest restart would pay for it. Instead a partner shows the heads of both logs when it asks for either. A replica that
lacks one of them sends nothing, and one that is merely behind loses that caller to a sibling. A halted nation sends nothing to anyone.

A partner that knows no more than the backup can still take entries, until a better informed one is heard.
