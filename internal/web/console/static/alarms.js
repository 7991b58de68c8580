// What nobody in the room may miss, each with what still works.

import { failures } from './api.js';
import { isCutOff, live, silentForMs } from './live.js';
import { nationName, plural, sentence, together } from './words.js';

const staleAfterMs = 6000;

export function alarms() {
  const { status, satellites, stations } = live;
  const us = nationName(status.nation);
  if (silentForMs() > staleAfterMs) {
    return [{
      level: 'grave', title: 'Not live', what: 'This replica has stopped answering, so all that is shown is out of date.',
      works: 'the nation’s other replicas, if they are up. Each serves this console.',
    }];
  }
  const raised = [];
  const { life } = status;
  if (life?.state === 'awaited') {
    raised.push({
      level: 'grave', title: 'Restored', what: `${us} grants nothing until its partners vote it a new life with the key ${life.key}. ${life.unknown}`,
      works: 'reading what the backup holds.',
    });
  } else if (status.halted) {
    raised.push({
      level: 'grave', title: 'Halted', what: `${us} has stopped granting. ${sentence(status.halted)}`,
      works: 'reading, and commands that are already on board. The runbook says what to do.',
    });
  } else if (!status.ready) {
    raised.push({
      level: 'warning', title: 'Not ready', what: sentence(status.waiting ?? 'this replica is not in touch with its majority'),
      works: 'commands that are on board. No saved order is lost.',
    });
  } else if (failures.size) {
    const [failure] = failures.values();
    raised.push(failure.refilling
      ? { level: 'warning', title: 'Catching up', what: sentence(failure.message), works: 'ordering, and all but partners’ orders and who holds what.' }
      : { level: 'warning', title: 'Partly stale', what: sentence(failure.message) });
  }
  if (life?.state === 'begun' && (life.unfenced || life.open_backup_orders || Date.parse(life.frozen_until) > Date.parse(status.mission_time))) {
    raised.push({
      level: 'warning', title: 'New life', what: `${us} has been recovered. ${life.unknown}`,
      works: `ordering, on loans wherever the former life may have used the share. ${plural(life.unfenced ?? 0, 'satellite')} and ${plural(life.open_backup_orders ?? 0, 'order')} of the backup are still to be heard from.`,
    });
  }
  const astray = status.partners.filter(p => p.clock_ahead_s).map(p => nationName(p.nation));
  if (status.clock_ahead_s) astray.unshift('this replica’s machine');
  if (astray.length) {
    raised.push({
      level: 'warning', title: 'Clocks disagree', what: `${us}’s mission time is not that of ${together(astray)}.`,
      works: 'ordering, though orders will miss their windows if the wrong time is ours. The runbook says what to do.',
    });
  }
  if (status.revoked_on) {
    const rest = satellites.length - status.revoked_on;
    raised.push({
      level: 'grave', title: 'Mandate revoked',
      what: `The partners have revoked ${us}’s mandate on ${rest ? plural(status.revoked_on, 'satellite') : 'every satellite'}. Orders there are refused, and those that were waiting expire.`,
      works: `${rest ? `orders on the other ${plural(rest, 'satellite')}, ` : ''}receipts, voting, and carrying partners’ commands. The quota is frozen, not lost, until a majority grants the next mandate.`,
    });
  }
  if (status.stale_orbits) {
    raised.push({
      level: 'warning', title: 'Old orbits', what: `${plural(status.stale_orbits, 'orbit')} of the fleet’s ${satellites.length} ${status.stale_orbits === 1 ? 'is' : 'are'} over three days old, so images may miss their targets.`,
      works: 'ordering. The Satellite page lists them, and an administrator can load fresh ones.',
    });
  }
  const lost = status.partners.filter(p => p.link === 'none').map(p => nationName(p.nation));
  if (isCutOff()) {
    const reachable = plural(stations.filter(s => s.reachable).length, 'station');
    raised.push({
      level: 'grave', title: 'Cut off', what: `${us} can reach none of its partners. It can’t borrow, and its view of their orders and votes is frozen.`,
      // A halt, or a replica that isn't ready, has already said what little works.
      works: status.ready && !status.halted && (status.revoked_on === satellites.length ? `receipts, through ${reachable}.`
        : `orders within its own quota are granted, sent up through ${reachable}, and run. The rest catches up when a link returns.`),
    });
  } else if (lost.length) {
    raised.push({
      level: 'warning', title: 'Out of reach', what: `${together(lost)} can’t be reached, so nothing can be borrowed or sent up there.`,
      works: 'our own quota, and lending with everyone else.',
    });
  }
  return raised;
}
