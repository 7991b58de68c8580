# 538: the console orders an image twice

**Found by** a model that used the console in Chromium. A second click during "Trying again…", or two presses of Enter, made two orders. A reload dropped an order that was on its way.

**Cause.** Each press drew a new id, and only a double click or a held key was dropped.

**Fix.** A press joins the same request if that is still on its way. Once a place is ordered in a pass, another image of it takes a confirmation. The tab stores what it has sent, and goes on after a reload.
A pause between presses was the other choice, but any length is wrong for a slow link or a quick hand.

**Cost.** One question before a second image.

**Test.** `TestASecondPressOrdersNoSecondImage`.
