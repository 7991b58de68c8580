# Bug 536: a file of orbits that took over 5 s to send was never loaded

Fixed. Found by a model that read the API's code, and confirmed by one that tested the clients.

## How it showed
A catalogue of 0.9 MB on a link of 1.1 Mbit/s got 503, "the body broke off". The client began eight uploads in 40 s, and gave up.

## Cause
Every limit on the way suited a small request: huma's 5 s for a body, the server's 10 s and 30 s, and the 5 s for an answer, which began before the body.
Behind those waited the client's own: a rival attempt after 10 s, a minute for each attempt, the command's 15 s and the console's 8 s.

## The fix
A replica reads an upload for as long as some of it comes every 10 s, and only then starts the time for the answer. The Go client gives an upload that moves no rival.
It and the console allow for 4 kB/s. The command's timeout starts again with each sign that the file is arriving.

## Cost
Two slow uploads by administrators keep a third out of that replica, with 429, for as long as they last. A client doesn't leave a replica whose link alone is thin while its upload moves.

## Tests
`TestAnUploadMayTakeAnyTimeButNotStall` and `TestALongUploadIsSentOnceAndNotCutShort`.
