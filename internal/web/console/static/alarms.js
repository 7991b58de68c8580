// What nobody in the room may miss, each with what still works.

import { h } from './dom.js';
import { failures } from './api.js';
import { isCutOff, isStale, keepers, live, majorityOf, stationOf } from './live.js';
import { fleetPurpose, length, nationName, plural, purpose, satelliteName, sentence, stationName, together } from './words.js';

const copyLagsAfterS = 60; // of wall time

export function alarms() {
  const { status, satellites } = live;
  const us = nationName(status.nation);
  if (isStale()) {
    return [{
      level: 'grave', title: 'Not live', what: 'This replica has stopped answering, so all that is shown is out of date.',
      works: otherReplicas(),
    }];
  }
  const raised = [];
  if (status.halted) {
    raised.push({
      level: 'grave', title: 'Halted', what: `${us} has stopped granting. ${sentence(status.halted)}`,
      works: 'reading, and commands that are already on board. The runbook says what to do.',
    });
  } else if (status.copy.missing) {
    raised.push({
      level: 'grave', title: 'Too few stations',
      what: [`${us} can’t reach ${together(status.copy.missing.map(stationName))}, so it confirms no order and sends none up. Start them, or mend their links. `,
        ...live.status.keepers?.goes_alone === 'centre' && !live.status.keepers.alone_waits
          ? ['Remove any that are gone for good on the ', h('a', { href: '#roster' }, 'Roster page'), '.']
          : ['If they are gone for good, ask the partners for others with ', h('code', 'boreal keepers appeal'), '.']],
      works: 'commands that are on board. No saved order is lost. Leave the replicas running.',
    });
  } else if (!status.ready) {
    raised.push({
      level: 'grave', title: 'Not ready', what: sentence(status.waiting ?? 'this replica is not in touch with its majority'),
      works: 'commands that are on board. No saved order is lost.',
    });
  } else if (failures.size) {
    const [failure] = failures.values();
    raised.push(failure.refilling
      ? { level: 'warning', title: 'Catching up', what: sentence(failure.message), works: 'ordering, and all but partners’ orders and who holds what.' }
      : { level: 'warning', title: 'Partly stale', what: sentence(failure.message) });
  }
  if (status.life?.unaware_satellites && !status.halted) {
    raised.push({
      level: 'warning', title: 'New life', what: `${us} has come back from a halt. Orders are refused on ${plural(status.life.unaware_satellites, 'satellite')}, until the next contact.`,
      works: 'orders on the others, from their second hour after that contact.',
    });
  }
  if (status.revoked_on) {
    const rest = Math.max(0, satellites.length - status.revoked_on);
    raised.push({
      level: 'grave', title: 'Mandate revoked',
      what: `The partners have revoked ${us}’s mandate on ${rest ? plural(status.revoked_on, 'satellite') : 'every satellite'}. Orders there are refused, and those that were waiting expire.`,
      works: `${rest ? `orders on the other ${plural(rest, 'satellite')}, ` : ''}receipts, voting, and carrying partners’ commands. The quota is frozen, not lost, until a majority grants the next mandate.`,
    });
  }
  if (status.key_missing_on) {
    raised.push({
      level: 'grave', title: 'Key missing', what: `The leader lacks the private key of ${us}’s mandate on ${plural(status.key_missing_on, 'satellite')}, so nothing is granted there.`,
      works: 'commands that are on board. Put the key in every replica’s folder of mandate keys.',
    });
  }
  // If it isn't, another alarm says what little works.
  const granting = status.ready && !status.halted && !status.copy.missing && status.stations_reached > 0;
  const lost = status.partners.filter(p => p.link === 'none').map(p => nationName(p.nation));
  if (isCutOff()) {
    const reachable = plural(status.stations_reached, 'station');
    raised.push({
      level: 'grave', title: 'Cut off', what: `${us} can reach none of its partners. It can’t borrow, and its view of their orders and votes is frozen.`,
      works: granting && (status.revoked_on === satellites.length ? `receipts, through ${reachable}.`
        : `orders within its own quota are granted, sent up through ${reachable}, and run. The rest catches up when a link returns.`),
    });
  } else if (lost.length) {
    raised.push({
      level: 'warning', title: 'Out of reach', what: `${together(lost)} can’t be reached, so nothing can be borrowed or sent up there.`,
      works: granting && (status.too_few_witnesses
        ? 'our own quota. Too few of our witnesses are heard, so we lend nothing, and our gifts wait.'
        : 'our own quota, and lending with those partners that still hear enough of their witnesses.'),
    });
  }
  const open = live.motions.filter(({ carried, failed }) => !carried && !failed);
  if (open.length) raised.push({ level: 'warning', title: 'Open motion', what: describeMotions(open) });
  const changes = live.fleetChanges.filter(({ carried }) => !carried);
  if (changes.length) raised.push({ level: 'warning', title: 'Vote on the fleet', what: describeChanges(changes) });
  return [...raised, ...outages(status, granting && !status.revoked_on)];
}

function describeMotions(open) {
  const us = live.status.nation, motion = open.find(({ nation }) => nation === us) ?? open.find(({ voters }) => !voters.includes(us)) ?? open[0];
  return describeVote(`A motion to ${purpose(motion)}`, motion, open, h('a', { href: '#accord' }, 'Accord page'));
}

function describeChanges(open) {
  const change = open.find(({ voters }) => !voters.includes(live.status.nation)) ?? open[0];
  return describeVote(`A proposal to ${fleetPurpose(change)}`, change, open, h('a', { href: '#fleet' }, 'Fleet page'));
}

const describeVote = (subject, { voters, needed }, open, page) => [
  `${subject} has ${voters.length} of the ${needed} votes that it needs, ${voters.includes(live.status.nation) ? 'with' : 'without'} ours. `,
  'See it', open.length > 1 && ` and ${open.length - 1} more`, ' on the ', page, '.',
];

const few = names => together(names.length > 5 ? [...names.slice(0, 4), `${names.length - 4} more`] : names);

function outages({ ready, raft, copy, keepers: keeping, speed, clock_lead_s, stations_reached, stations_down = [], closed_stations = [], silent_satellites, stale_orbits }, granting) {
  const raised = [];
  if (raft.down) {
    const isLast = raft.down.length === Math.floor(raft.replicas / 2);
    raised.push({
      level: 'warning', title: 'Replica down', works: granting && 'ordering, through the others.',
      what: `${sentence(`${together(raft.down.map(replica => `replica ${replica}`))} can’t be counted on`)}${isLast ? ' One more failure stops the nation.' : ''}` +
        (raft.pair ? ' The rest have paired up, so any of them can restart without it.' : ''),
    });
  }
  // Neither a station in an announced outage nor one with no antenna is listed as down, but each may be a keeper.
  const unlisted = (keeping?.stations ?? []).filter(k => k.state === 'down' && (k.no_antenna || k.role === 'keeper' && closed_stations.includes(k.station)));
  const down = [...stations_down, ...unlisted.map(({ station }) => station)];
  const answering = keepers().filter(({ station }) => !down.includes(station));
  const hasNoSpare = answering.length < keepers().length && answering.length === majorityOf(keepers());
  if (ready && !stations_reached) {
    raised.push({ level: 'grave', title: 'No station', what: 'No station can be reached, so no order is granted or sent up, and no receipt comes down.', works: 'commands that are already on board.' });
  } else if (!copy.missing && (stations_down.length || unlisted.some(k => k.no_antenna) || hasNoSpare)) {
    raised.push({
      level: 'warning', title: 'Station down', works: granting && `sending up through ${plural(stations_reached, 'other station')}.`,
      what: `Our own ${few(down.map(stationName))} can’t be reached.${hasNoSpare ? ' The loss of one more stops the nation.' : ''}`,
    });
  }
  if (ready && !copy.missing && copy.lag_s > copyLagsAfterS * Math.max(speed, 1)) {
    raised.push({
      level: 'warning', title: 'Copy lags', what: `Most of our keepers lack the records of the last ${length(copy.lag_s)}, so a loss of the replicas’ disks would cost orders.`,
      works: granting && 'ordering. Every order is still saved by the replicas.',
    });
  }
  if (clock_lead_s) {
    raised.push({
      level: 'warning', title: 'Wrong clock', what: `This machine’s clock is ${length(clock_lead_s)} ${clock_lead_s > 0 ? 'ahead of' : 'behind'} the nation’s time.`,
      works: granting && 'ordering, by the nation’s time.',
    });
  }
  if (stale_orbits) {
    raised.push({
      level: 'warning', title: 'Stale orbits', what: `The elements of ${plural(stale_orbits, 'satellite')} are over three days old, so images and contacts may miss. Load fresh ones on the Flight page.`,
      works: granting && 'ordering, by the old elements.',
    });
  }
  if (silent_satellites) {
    raised.push({
      level: 'warning', title: 'Satellite silent', what: `${few(silent_satellites.map(satelliteName))} did not answer in the last passes. Orders there run only once it is heard again.`,
      works: granting && 'orders on the other satellites.',
    });
  }
  return raised;
}

// The links carry no token, since the browser can't check who answers at a roster's address.
function otherReplicas() {
  const links = live.replicas.filter(({ api }) => api && api !== location.host).map(({ api }) => [' ', h('a', { href: `//${api}/console/` }, api)]);
  return links.length > 0 && ['the nation’s other replicas, if they are up. Sign in at', links];
}
