# Why each limit stays

[The limits](../docs/limits.md) say what a user meets. This is that page as it stood at `09306524`, before it was [shortened](a-shorter-manual.md), with the reason for each limit and its finer print.
A limit may stay only if it follows from physics or from what Boreal is for ([the review](limits-row-by-row.md)). [The evidence](../internal/lab/evidence.md#limits) has the tests.

## Scope

Boreal is the ground control of one fixed pact's low-orbit fleet, with simulated hardware. These limits follow from that.

- **Space is simulated.** There are no real radios or spacecraft. A link has a bit rate, but no noise or weather, and its frames are ours, not CCSDS.
- **There are no images, and no weather,** terrain or shadow. Radar has no least angle, though a real one can't look straight down. An order without a target needs no light.
- **An imager with no sensor in the charter is ideal:** it needs no light, and checks no target. It does heed an order's [angle](../docs/imaging.md).
- **Slew is always the worst case,** even between two orders for one place, since the first may not run, and an owner can't know where a partner has left the satellite pointing. The margin against drift also refuses the first and last 2 s of each pass.
- **`best_angle` can fall short.** An order that is queued gets the earliest window that comes free, since a better one may never. A lender that is down is passed over, and the order's `missing` names it.
- **Orbits are near-Earth SGP4.** Boreal tracks nothing itself, so [an operator loads fresh elements](../docs/fleet.md).
- **A new nation or share needs a new Accord,** because everything is signed for one charter. A nation does change [its own replicas and stations](../docs/runbook.md#rosters), and the nations together [the fleet](../docs/fleet.md).
- **No motion can revoke a nation on an added satellite alone,** since a ruling must mean the same to a satellite that has not heard of that one. A satellite's key and address can't be changed: retire it, and add it anew.
- **Keys are files** that each replica reads. There is no support for hardware that holds them.

## Endings

- **`no_record` means that nobody knows whether the order ran.** Its satellite restarted, and has no outcome for a window that had opened by then, or did within 1¼ [leeways](../docs/clocks.md#on-board). A satellite can't tell an old disk from a good one, so the order may have run. The owner dates the restart by reports, so that margin is longer by their least delay. A later window is `missed`. An order also ends `no_record` if the satellite refused it, and restarted twice or more before the owner heard. A late receipt can still settle it.
- **`cut_short` means that the order started, and is not known to have finished.** The satellite died, was paused or began a blackout in its window, or came back with an old disk. The order keeps its quota, and never runs again. A late receipt can make it `executed`. No ending but these two ever changes, unless [a rollback went unnoticed](../docs/recovery.md#two-branches).
- **A satellite can't see a freeze that sends no signal and falls between two of its looks at the clock,** which are a quarter of a second apart. Its running order still ends `executed`. A stall of half a second is a pause, or of two in a sped-up trial. It passes over those in between (bug 163).
- **A sealed order may take a week to end,** since only its satellite knows whether it ran. It is `overdue` from two hours after its window, and ends `no_record` after seven days, not counting a recent outage of its nation. The nation goes on asking, unless its time has been set back since the sealing, and a late receipt gives the true ending.
- **Ended orders and gifts are forgotten** after the retention that their nation has chosen, since disks are finite, and their ids can then be used again. Orders go by serial, so one that ends late keeps later ones for longer. One that is still queued or overdue is passed over, and forgotten in its own turn.

## Lanes

- **Lanes cost capacity.** Orders run in the order of acknowledgment, so a routine order gets no seconds before its nation's last acknowledged order on that satellite. In a crisis most refusals are for this reason, `behind_lane`. A desk that can wait for its lane number should send `acknowledge: in_turn`, and one that can't wait for the lane `priority: urgent`.
- **An urgent order rewrites every order that it passes,** while others wait, since each gets a new lane number in the same commit. It can't pass one that may have run.
- **An all-or-nothing batch borrows for one order after another,** and holds nothing meanwhile, since none may be granted alone. If others keep taking its windows, it is refused `search_incomplete`.
- **No order of running is promised across satellites or owners, or across a revocation.** An order among owners would need them to agree, which a cut forbids. Requests that are in flight together may be numbered either way.
- **`held` and `queued` are not acknowledgments,** so a later order may run first. Only an order that asks for `in_turn` or `queue` gets them, since its desk has chosen to wait for its turn. A held order that runs while its nation is down gets its lane number afterwards.
- **A [delayed](../docs/architecture.md#lending) order may wait for one loan that it could do without** (bug 986). If the loan fails, it takes the nation's own quota.
- **An order on the nation's own quota can wait behind one that borrows,** if it comes later in the same batch, or is a `now` order that would close the lane on it, since orders run in the order of acknowledgment. That usually lasts one loan. If the lender falls silent, the `now` order goes ahead, and the other may be refused `behind_lane`.
- **A nation may have 90,000 orders open on one satellite,** which has room for that many. The next is refused `lane_full`. A full satellite forgets confirmed cancellations and refusals, and then takes no new command from an older segment, so that none of those runs.

## Borrowing

- **An order can be refused while a partner has quota.** The quota is the partner's own, and it must be able to task its share in a cut. So it doesn't lend below its floor, from its home half for a routine order, from its reserve, or against its policy. Nor does it lend once the borrower has used up [its room](../docs/deploy.md#what-others-can-make-a-replica-keep), since memory is finite, or once it has made 256 deeds (or 256 KiB) for that satellite and hour (bug 981), when the reason is `lender_blocked`. A nation doesn't borrow from one that it has voted to revoke in the last day, since that may be a thief.
- **A lender in a [new life](../docs/recovery.md#a-new-life) lends nothing of a satellite's hour in which it gave quota that its ledger lacks.** The lost deed may have given any of it, so that hour is `uncleared` for good. Partners are told `lender_blocked`, or by a lender of ledger 43 or earlier that nobody would lend.
- **Borrowing on demand takes one and a half round trips, or more,** since the lender and its witnesses must agree. Floors don't show in the mirror, so finding them takes up to three more, and one for each further 64 sightings of a place.
- **The mirror decides who could lend,** and may not yet show an order that was cancelled a moment ago. News takes time, and to ask every lender before each refusal would be a storm. While the mirror is not current, lenders are asked instead.
- **An order waits up to 5 s for a silent lender** while that lender elects a leader, or after the order's own leader has started or stood still. A slow lender can't be told from a lost one but by waiting.
- **It waits 10 s and four round trips for a lender that is heard but doesn't decide,** since a loan may be on its way. A lender that was down in the last 10 s, or fell silent while another was down, gets only 5 s from when the order came, however often the lead changes, unless it has published its deed. One that has used up the 10 s gets 2 s for the next 50.

## Cuts

- **Pressing orders can still take all of a region's next hours,** since they look like a crisis. So can orders that name their satellites, and a borrower that lies or runs an earlier release. The lenders then keep only their floors.
- **What a nation had lent before a cut stays lent,** since the borrower may have granted on it. Its floor is counted across a group of satellites, so that a crisis can use idle quota, and so all of one satellite may be gone unless it has set a reserve. The floor is counted as each loan is made, so what it kept of the coming hour may have passed. An administrator's gift, and the nation's own orders, may go below the floor.
- **What it lends or gives back before it has noticed the cut stays pending** until the cut ends, since the deed may have arrived. After that it debits no loan.
- **A nation whose [small share](../docs/charter.md#small-shares) is dealt in pieces has nothing of most satellite-hours,** since a share of each would be too small to use. In a cut, its orders need a place or a long range.
- **Its idle quota is stranded** until it is back, since it may be granting orders on it.
- **It has only its own stations,** since the others are across the cut. An order needs a contact before its window, so the earliest window may be an orbit away, or more with few antennas. Anything earlier is refused `station_unreachable`, which can be tried again.
- **A nation that reaches no majority of its keepers [confirms nothing](../docs/api.md#too-few-stations),** since the loss of its disks would undo that. It also sends no commands, by any station, so orders can expire. It neither lends, countersigns nor votes, and its partners' view of it goes stale. With one or two stations it needs all. [Spares](../docs/recovery.md#when-one-fails) stand in only while a majority is left.
- **A cut takes about a second to notice,** not counting time for which the leader stalls, since only silence shows one. An order granted meanwhile may count on a station across the cut, and expires if no other contact comes in time.
- **A nation that is cut off may have been revoked without knowing.** It goes on granting until a satellite tells it, and those orders expire as `revoked`. Nobody else is given its quota, so nothing overlaps.

## Getting an order on board

- **A station can drop what it carries,** and say that it didn't. It can't forge or change a command, or read a target. An order goes through every contact that could help, so it is lost only if all fail. The pass in an order's history, and the segments in a list of passes, are only the station's word, checked for form.
- **An order is `missed` if a partner keeps none of its contacts,** and the order's range or quota ends before any other nation's contact. The same holds if two partners do so. The only other answer is to refuse all such orders.
- **A fault of only the path to one partner's station goes unnoticed for up to 10 s more** while that path is idle, since [its line rests](../docs/links.md#timeouts). An order may be granted meanwhile on that station's contact. Its booking then shows the fault.
- **An order granted just before its last cutoff has a second to reach the station,** so an election then can cost it the pass. No margin outlasts every fault. Once commits are seen to be slow, grants get up to three seconds more, and an order that needed those is refused `cutoff_too_close`. That lasts until commits have been quick for a second, or for up to 4 s if they keep stalling.
- **Segments are rewritten at 10 kB a second** until a cutoff is close. One with a new order that only partners' stations can take up goes at once, while all such come to under 20 MB a second, or 250 kB for stations and satellites of wire 13. Beyond that they take turns, and a cut meanwhile can leave such an order no way up.
- **Borrowed quota takes room on the uplink,** since an order goes up with the deeds that the satellite lacks. The owner's share of the last contact must hold those, and the other orders whose last chance it is. Otherwise the order gets a later window, or `no_pass`. Beyond the timetables' 48 hours, each hour is taken to have the room of the longest known contact.
- **That room can turn out too small,** if the contact is lost, a shorter one is published after it, or the satellite restarts. It also can if more rulings come than grants leave room for (bug 515). They leave 640 bytes for each nation of a majority, which holds about two, but at most an eighth of the share. The order then depends on earlier contacts and on spare room, and can end `missed`.

## Partners' orders

- **A backlog that a link or a machine can't carry in 10 s shows later than that.** A nation that is cut off must go on granting, so its backlog has no bound.
- **After a cut of over 30 s, a link slower than about 2 s misses the 10 s too,** since a new connection takes four round trips (bug 989). A link slower than 6 s is taken for cut, since only a timeout shows a cut.
- **Two replicas may briefly show different partners' orders,** since news reaches each in its own time.
- **A nation can lie about its own orders,** since nobody else sees its desks. No grant rests on that, and no lie hides another nation's. If it tells partners two histories (a *fork*), only those who see both report it.
- **A replica that starts, and hears neither a partner nor a sibling that has caught up, lists the most that any sibling has,** since nothing else is in reach. It does so after 3 s without news, or a minute if a sibling is down. Each page names the `unheard` partners, and a look-up that finds nothing gets 503. So a cut-off nation lists nothing if it has lost every mirror, and may lack half a minute of news if it lost power everywhere.
- **A nation that was away for over seven days lacks partners' orders with windows over four days old** (bug 983). A log reaches back only as far as anything is in force. So does a replica with an empty disk that no sibling answers. Each side keeps those that it had seen end, unless their owner has had a new key meanwhile. Lists say under `partial` from when they are whole. Deeds to the nation for the skipped hours stay in transit.

## Satellites

- **A deed or a revocation counts on board only from the contact that brings it.** Until then a revoked nation's commands run, and are reported `executed`. No news reaches a satellite sooner, and a lease would stop a nation that is cut off.
- **A satellite that starts runs nothing until a majority of the nations has reached it,** and one more among seven or a larger odd number. Revoked nations count. Its disk may be old, and the silent nations may have revoked the rest since. It must also hear each order's owner, and the orders in between expire (bug 521). Once it has reported that it waits, new ones are refused `safe_mode`. A first start is no exception.
- **It waits for more nations if some have an open vote against a mandate,** since the silent ones may have completed it. A lapsed vote counts too, until all are heard.
- **If it loses a revocation with its disk, a voter that hides its vote lets the revoked nation's commands run** until the certificate is back. Among seven or more that takes two liars, or one that showed the certificate to nobody. To stop any liar it would have to hear every nation, and then one cut would stop all.
- **It skips windows that open within about 31 s of its start** (1¼ leeways), because it may have run those early. If it starts with its clock ahead, it works again once stations have set that right and most nations have given the time.
- **If it lacks more rulings than a segment holds,** it gets no command until it has them all, since any may be a revocation. A contact carries only so much, so that can take several.
- **The time at which [data](../docs/imaging.md#an-orders-data) is expected is the earliest,** since an owner doesn't know what others will record first.
- **A commit on board that outlasts a contact keeps its receipts for the next,** since a satellite reports only what it has saved. That takes minutes at real speed, and seconds in a fast trial. Orders still load and run meanwhile.

## Clocks

[Wrong clocks](../docs/clocks.md) has the rules behind these.

- **A satellite whose every clock a hypervisor has stopped runs orders late until its next contact,** since nothing on board shows the freeze. They end `time_unsure`. That mark is lost if the satellite restarts before it reports, and has an old disk or a machine clock that was put forward meanwhile.
- **A clock that is wrong by less than a message's travel time goes uncorrected,** since it looks like a slow message. Such orders are `time_unsure` too.
- **A nation whose stations were frozen with its replicas can grant a window that has passed,** until its clocks are set or a partner tells it the time. No clock within reach [shows the freeze](../docs/clocks.md#on-the-ground). Such an order overlaps nothing, and ends `expired` with `ran: no`.
- **A nation with only one station can't take the time from it after a freeze,** or one stolen key could move its time. Its machines' clocks must be set right too.
- **If all of a nation's machines and most of its stations reboot, and a satellite restarts before its next contact, the orders sealed for it end `no_record`.** The same holds if the machines' clocks are ahead of the stations'. Nothing of the nation's own has measured the outage, and going by partners' word would let them have an order run twice.

## Replicas and disks

- **A late copy of a write that has no `Boreal-Write-Id` counts as a new write,** and so can undo a later one, such as a blackout. [No replica can tell the two apart](bugs/bug-500-a-late-copy-of-a-write.md#no-design-can-do-the-rest). The Go client, the command line and the console always send an id.
- **A second crash within 20 s of the first stops a nation of three** (bug 984). The survivors have not paired up, and a replica can't tell its own disk from an old one. Nothing is lost. Start the missing replica, with an empty disk if need be.
- **If one of a pair dies, the third's return is not enough,** since it may lack what the pair committed (bug 543). The remedy is the same.
- **With fsyncs of one or two seconds, replacing a leader takes 5 to 16 s,** in virtual time, since each vote must be saved before it counts. If the sixth short-lived leader in a row falls silent, it takes 5 to 10 s on any disk, since the timeout backs off.
- **If a nation loses most of its replicas' disks and can't [recover from its keepers](../docs/recovery.md#a-recovery), its open orders expire,** unless they run before their satellites hear of its [new life](../docs/recovery.md#a-new-life).
- **It then grants nothing until its partners have voted it a new life,** so not during a cut.
- **A recovery fences earlier replicas only while the keepers remember.** If one keeper's disk goes back in time, or most are emptied, while those still run, both sites may confirm orders. Earlier replicas can also still change the roster's replicas, since they have the same keys.
- **By default, a nation that loses most of its keepers grants nothing until its partners have voted,** so not during a cut. [It may choose the reverse](../docs/recovery.md#who-goes-on-alone). An appeal supersedes what a site that was recovered meanwhile has granted, and that site learns so only from a partner or a satellite.
- **Some old disks can still go on beside a recovered site,** until a partner or satellite halts them: those of ledger 44 or earlier, those from while the centre was free to remove keepers, and those that reach only keepers' former machines, which have not heard that they are replaced. So can replicas that are given empty machines with the keepers' own keys.
- **A new life within 40 days of a recovery may read back a write that got 503 before it,** from a station or partner that the recovery went without. It shows as a [second branch](../docs/recovery.md#two-branches).
- **If stations' disks go back in time along with all the replicas', the rollback goes unnoticed while no copy, log, deed or report within reach shows it.** It then [can't be told from a loss of power](bugs/bug-284-two-branches.md). The same holds for a nation with no station. It may grant or give quota again, and the satellite then refuses one of the two commands. It halts when [a trace shows](../docs/recovery.md#two-branches).
- **If all its replicas restart, a nation takes no orders until it has heard [a quorum of its keepers](../docs/recovery.md#the-copy),** since only those could show a rollback. Administrators' requests wait too, but for the few that [proof of its keys](../docs/api.md#proof-of-the-nations-keys) lets in. Until all are up, an id that it lacks is `unknown`, and its lists are marked `incomplete`.
- **What a rolled-back ledger told satellites or partners can halt the newer disks too.** They then need a new life. After a rollback that went unnoticed that is right, since each lacks what the other confirmed.
- **A new life is no witness for the next four days' hours,** since its copy lacks what it has signed. Among three nations or fewer, that stops its partners' transfers for those hours.
- **A nation that comes back grants no window for up to four days if [too many of its witnesses](../docs/recovery.md#several-new-lives-within-four-days) have just begun new lives.** They have lost the records that would clear it.
- **If three nations of four, or five of seven, are lost at once, none gets a new life.** That takes a majority's votes, and a halted nation casts only its own.

## Transfers

- **Quota moves only while its giver reaches a quorum of its witnesses,** or a liar could lend one second on both sides of a cut. So in a split of seven nations only a side of five lends, and among three all must be in touch. A halted witness signs nothing.
- **Three votes of seven, or one of three, revoke nobody but stop their target's transfers for a day.** A witness that has voted to revoke the giver signs nothing, which it could also do by silence. The target still grants and borrows, but what it lent just before goes unused (bug 129).
- **A deed that a revocation catches pending waits until its giver is reinstated** (bug 129). If a thief or a lost ledger has taken its place in the witnesses' records, it waits for good, and the nation lends no more of that hour of that satellite.
- **If a lender loses its ledger between a loan's delivery and its publication, at first only the borrower lists that deed,** since a halted nation can't publish. The others fetch it once the lender has a new life, unless its hour ended over an hour before, when it can move no quota.
- **A lender that lies can itself use what it has lent,** since it needs nobody's leave to grant. The satellite runs one of the two orders, and the other expires. Energy or storage spent in this way is *unpaid* on board, also in any later deed that passes it on.
- **An order can rest on a loan though it would fit the nation's own quota later** (bug 986). That happens only to a `now` order, and only with a lender that the nation has asked for that hour. The order must be [delayed](../docs/architecture.md#lending), or the nation must have asked several lenders for the hour, or used half its own share of it. Otherwise the lane would move past the loan, and strand it.
- **With [too many lying witnesses](../docs/guarantees.md#4-transfers-are-whole-and-quotas-never-add-up-to-more-than-capacity), a giver can lend the same quota twice,** since two quorums may then share only liars. The satellite still runs only one order on it. The thief of a witness's key counts as a liar until the others know that the key is replaced.
- **A partner's forged deed to a third nation can show in `deeds` and in holdings for 7 s,** since a bystander takes it as [hearsay](../docs/architecture.md#who-holds-what). It stays if its receiver lies too, until the nation receives a deed for that hour of that satellite. It misplaces only the forger's quota. A true deed that is published with a false signature can cost a later loan a second ask. A forger that is found out is not believed again.
- **A deed can show as arrived, and then as `in_transit` again.** This happens if a thief of the receiver's key reported the arrival. Once the theft is found, that report no longer counts. If the deed rests on one of the thief's, it stays in transit until its hour is over. No quota is at stake.
- **A deed can show as `in_transit` for about four days after its hour,** if that hour passed during the receiver's outage and the deed waits for another. It has credited nobody, and a ledger can't tell an outage from a leap of its clocks that will be set back.
- **Two nations can seem to hold the same quota,** if you ask the giver just before a deed and the receiver just after it. Those are two instants.

## Orders from ledger 42

Ledger 42 granted on a lender's promise, before its deed was countersigned.
These limits hold only for what an upgrade finds under way, since a grant can't be taken back.

- **An order that ledger 42 granted on a promise goes up only once its deed comes,** and shows `awaits_loans_from` meanwhile. If its window comes first, it expires as `loan_unconfirmed`, and if only its last cutoff does, as `missed`.
- **Such an order may overlap another nation's, and then never runs,** if the upgrade finds it still waiting, and its lender lies or loses its ledger before the deed is countersigned.

## Rulings and stolen keys

- **A reinstatement or a new key waits until over two thirds of the nations are in touch,** so that no two grants cross. A nation that is cut off gets no new key. A revocation needs only a majority, which among two nations is both.
- **A nation that loses its newest key isn't heard,** since it can't be told from a thief of the old one.
- **What a thief got countersigned before the votes still counts,** for hours up to four days ahead, since its receivers may have granted on it. That takes a replica's key as well as the mandate's. The nation loses those hours of those satellites. Countersigning stops once three witnesses of six have voted within a day or have the certificate, or four if one lies.
- **A reinstated nation grants nothing for the next five days' hours until it has heard most of its witnesses.** Only they know what a thief gave away. In a cut it hears them through each satellite, once that has had a contact with them.
- **A thief of a nation's key can vote, fork its logs and halt it,** until a grant on all satellites gives it a new key, since only its key tells who a nation is. After that each partner can still halt it once with the old key, at its first call, since that looks like proof of a lost disk. A new life ends this.
- **A change of key without a revocation doesn't stop a thief at once,** since the satellite can't tell a thief's commands from the owner's. What the old key had loaded stays on board until the new key's first whole segment. An order that is not yet on board must go up under the new key, so a cut just then can cost it.
- **A liar, or a thief of a replaced key, can complete a revocation that lacked only its vote,** until a week after the other votes lapse. Until then it may be a true certificate that a cut has held up. A true one that is later still must be voted again.
- **While two nations of four, or four of seven, wait for new lives, one liar could give a place in the sequence two rulings.** With three of seven it takes two liars. The lost nations may have forgotten what they signed, and without their signatures none could come back.
- **Three nations or fewer have no sequence of rulings,** since two thirds would be all. So lapsed votes are never voided, and grants that cross all take effect. The last then commands, even if its key is one that another of them replaced (bug 201). One more grant mends that.
- **Among those, a late grant of a replaced key ends the nation's command** until one more grant carries (bug 201). So do two reinstatements that cross, if the later names the old key. The replaced key gains nothing.

## Rosters

- **A process that has not heard of a replaced key still accepts it,** since only news could tell it. So does one that has lost its disk, until its first honest connection, unless its charter's file has the roster.
  Shut a replaced machine down. If it was half of a pair and never heard, it could answer the roll call of the other half after that has lost its disk.
- **Until its key is replaced, the thief of a machine is a replica,** because Raft trusts its members.
- **An added station's contacts begin after two days,** since the earlier ones are already published.
- **A nation that is down can change a replica only with its own key and most replicas',** or one stolen machine could replace the rest. So keep a copy of each, also of those that a roster adds.
- **A nation can sign two changes under one version,** if all its disks have gone back and it hears no station or partner, or if `relist` is given an old file. Nothing within reach then shows the first. [The next charter key ends that](../docs/runbook.md#rosters). It undoes a rival's changes only if no process that has them answers.
- **After `reclaim`, the new charter key alone can mislead a process that has not heard,** until the next grant, since the old key may be lost and can't be asked to agree.
- **A nation's only replica must hold a new key already,** in its `--mandate-keys` folder, and answers 503 until it is restarted. A wrong key would lock it out, and it has no sibling to serve meanwhile.
- **Two nations that both move all their replicas while cut off from each other** need a third, or a saved file, to find each other, since neither knows an address that answers.
- **A nation's number of replicas is fixed,** as part of the charter. Its roster has room for some 900 changes, because every process keeps them all (`TestARosterHasBoundedRoom`).

## Pilots and orbits

- **A pilot can cost every order on its satellites,** by closing them or by false elements, until a majority revokes its mandate there, since nobody else can know that a closure is false. Its newer epoch replaces elements that you have loaded.
- **A revoked pilot's true blackouts stop counting too,** and count again once it is reinstated. Nobody can tell them from false ones, so the next pilot must announce them itself. Its blackouts count until it lifts them or is revoked too, if it has left ledger 42 before the reinstatement. A former stand-in that lies can add more until the pilot's handover has reached a nation or the satellite. One of wire 13 ignores that. A true blackout that has reached neither the pilot nor the satellite a day after the reinstatement doesn't count.
- **A blackout stops what is on board only from the next contact** of the pilot, or of the order's owner.
- **A blackout that only its pilot knows of is lost with the satellite's disk,** until the pilot's next contact. The satellite then hears just what it would had there been none. A nation that has had a contact since the closing hands it back, unless the satellite runs wire 13. One that has only read the pilot's log doesn't (bug 520). See `TestABlackoutThatOnlyItsPilotKnowsOfIsLostWithTheDisk`.
- **A blackout that is lifted early holds on board until the pilot's next contact,** since no other nation's word may open a satellite. Partners refuse or queue orders for that time until the satellite confirms the lift, if it runs wire 13. If the pilot is then down for long, revoke its mandate there. See the story `a_lift_that_stays_on_the_ground`.
- **A nation that is cut off hears no outage or orbit, and a blackout only from the satellite.** Until then it goes on granting, and loses those orders. It overlaps nobody.
- **`no_pass` goes by the contacts that are published,** since a partner's later plans can't be known. It waits [an hour for replans](../docs/fleet.md) after fresh elements. A partner that hears those later still, and whose passes have moved by under half a contact, may then bring one forward.
- **Busy antennas have little room for a contact that must move,** since an antenna serves one satellite at a time, and orders rest on its other contacts. A satellite that was 30 minutes late kept 2 of 12. The hours that are planned afterwards, two days ahead, serve it in full.
- **An impossible contact raises no incident if it was planned by fresh elements,** which the reader may lack, so it can't tell a liar from an honest partner. It is only not counted on.

## Abuse

- **Callers with no key or token can use bandwidth, and one processor at each port** (bug 107). Handshakes take turns by address. Accepting a connection and answering its one request cost extra. At the ports between processes, strangers share 20 handshakes a second, which members don't need.
- **Desks are shielded from each other's floods by token and by replica,** since only a token tells them apart. Those that share a token share [a line](../docs/api.md#overload), and orders that wait for loans are decided as they came.
- **If the replicas' disks and most keepers are lost together, so are the revocations that only those had.** The secrets work again once the holder of the nation's keys has accepted the loss or removed the stations, so revoke them again. Before that they change nothing, but the status, metrics, profiles and rosters stay open to them. A snapshot of running machines doesn't know that it is one, and trusts its tokens until a station answers.
- **A replica that is cut off from its siblings can't know that a token was revoked.** For ten seconds that token can still read partners' orders there, and then no token can. A watch ends within four seconds. The status and the metrics stay open, so that operators aren't locked out.
- **A partner can add a line a second to a satellite's log,** or two for a command that it loads, after a first 200,000. Its further new commands go unanswered, since the disk on board is finite. It can't fill the disk, or push out other owners' older lines, which share 64 MiB equally.
- **A partner can slow a nation's search for a window to some tens of milliseconds an order,** since each of its deeds and contacts may be the one that fits. Queued orders are then tried less often. After 2 MiB of proofs in vain, a search tries only the contacts that have room for all of their hours' deeds.
- **A lender reads about 90 asks a second from one borrower at each replica,** and holds up or turns away the rest, so that no borrower can storm it.
- **A partner drops the oldest of a copy beyond 16 GiB, or beyond 256 MiB and a quarter of its free disk.** A nation that has no station, or has lost those too, then begins a new life without some ended orders. [No design avoids that](bugs/bug-988-a-full-keeper-drops-young-pieces.md#what-no-design-can-keep), since a nation takes orders without its partners' leave. A station drops nothing young, so a thief of a replica's key can fill its disk, and the nation then confirms nothing.

## Size

Boreal is built for seven nations, 240 satellites and 40,000 orders an hour.

- **Every replica applies every order, on one thread.** More replicas add safety, not speed.
- **Two cores run the whole Accord,** but not its full load at 60 times real speed.
- **With 32 nations a share is small, so deeds are many.** A lender's own orders can wait a round trip, and a proof that is too large for a short contact costs a window.
  A returning nation takes in partners' deeds after their orders, and can't borrow for [about a minute](claims-before-deeds.md#the-numbers).
  [Those runs](scale.md) were made when deeds were smaller and had no witnesses, so expect worse.

## Sped-up trials

Neither happens at real speed.

- **A host that wakes late starts all the orders that are due at once,** in their order and within the leeway, and they end `executed`. A window lasts only hundredths of a second, and making each wait for the last would pile up lateness. On Linux a SIGSTOP gets no such grace, but a freeze of the whole machine or cgroup does.
- **When a trial is resumed at a lower speed, orders of its first seconds can end `no_record`:** 13 s of them, from speed 3000 to 60. The ledger can't tell that the satellite's last boot, with its wider leeway, never had them.
