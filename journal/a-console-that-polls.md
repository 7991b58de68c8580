# A console that polls

The console must be live and must not slow orders.

The API has a stream of changes. In the lab's crisis one nation takes hundreds of orders a second, each changes several
times, and a screen shows thirty. A stream costs the node more as the load grows, which is when it has least to spare. So
we didn't try it. Each page asks for what it shows every one to three seconds, waits longer after a slow answer, and asks
nothing while hidden.

We measured 12 s of each page, at the reference size in a crisis, on a machine that was badly overloaded by other work.
Until the nation lost its leader, late in the run, most requests took 2 to 30 ms at the median.
The browser's main thread was 13% busy on the map, without a GPU, and 17% on
the list of passes. We did not measure what an open console does to the wait of orders.

One request stood out. The timeline asked for one satellite's orders in five states, every 2 s, and that took 138 ms.
We had guessed that a filter by satellite would be cheap. There is no such index, so the node went through every order
that it had. Orders that have not ended are stored apart, and asking only for those took 22 ms, with 135,000 orders
saved. Now the page asks for executed ones only when the chart moves or a waiting one has ended.

Two summaries spare long lists. `/v1/tracks` gives 100 minutes of ground tracks, and the page moves satellites along
them. `/v1/loans` adds up the deeds, of which a crisis makes some 2,000.

The reference stations are all near the poles, where a flat map smears each contact across the screen. We added a
polar view of each end.

Looking at screenshots found what the browser test had not. Satellite 56 was shown as "imager-560", because the API sends a
lane number of 0 where the page expected none. Budgets stood nearer to the next hour's bars than to their own. A motion
to grant a mandate didn't show the key that the voter would be trusting.
