// The nation's own replicas and stations, who has heard of them, and how far an upgrade has come.

import { get, list, poll } from './api.js';
import { h, panel, show, table } from './dom.js';
import { attempt } from './forms.js';
import { live, mayAdminister, now, stamp } from './live.js';
import { badge, nationTag, plural, stationName, time, together } from './words.js';

export const title = 'Roster';

export function open(root, _, signal) {
  const [replicas, stations] = [1, 2].map(() => h('div.scroll'));
  const version = h('span.readout'), room = h('span.readout'), upgrading = h('p.note');
  const hearing = hearingPanel();
  let roster, upgrade = { replicas: [] };

  poll(signal, 2000, async () => {
    const was = roster;
    roster = await get('roster');
    show(version, roster.version ? `roster ${roster.version}, under charter key ${roster.generation + 1}` : 'as in the charter');
    show(room, `${roster.may_add} more may be added`);
    show(replicas, replicaTable(roster, upgrade));
    show(stations, stationTable(roster));
    if (roster.version !== was?.version || roster.generation !== was?.generation) hearing.ask();
  });
  // Apart, since it waits for any replica that doesn't answer.
  poll(signal, 3000, async () => {
    upgrade = await get('upgrade');
    show(upgrading, upgradeState(upgrade));
    if (roster) show(replicas, replicaTable(roster, upgrade));
  });

  root.append(h('div.column', panel('replicas', 'Replicas', replicas, version), panel('own-stations', 'Stations', stations, room)),
    h('div.column', panel('upgrade', 'Upgrade', upgrading), hearing.panel));
}

function replicaTable(roster, upgrade) {
  const program = version => version == null ? '–' : version ? `version ${version}` : badge('lost', 'no answer');
  return table(['Replica', 'Program', 'Address', 'API', 'Key'], roster.replicas.map(({ replica, address, api, key }) =>
    h('tr', h('td', `${replica} `, replica === live.status.raft.leader && badge('own', 'leads')), h('td', program(upgrade.replicas[replica])),
      h('td', address), h('td', api), h('td', h('code', key)))), '');
}

function stationTable(roster) {
  const state = ({ station, retired }) => retired ? badge('cancelled', 'retired')
    : live.stations.find(s => s.station === station)?.reachable ? badge('own', 'reachable') : badge('lost', 'out of reach');
  return table(['Station', '#Number', 'State', 'Address', 'Key'], (roster.stations ?? []).map(station =>
    h('tr', { 'data-key': station.station }, h('td', h('bdi', station.name)), h('td.number', station.station), h('td', state(station)),
      h('td', station.address), h('td', h('code', station.key)))), 'This nation has no station yet.');
}

function upgradeState({ rules, replicas }) {
  const newer = replicas.filter(version => version > rules).length;
  if (!newer) return [badge('self', 'none under way'), ` The ledger goes by the rules of version ${rules}.`];
  const wayBack = `The ledger still goes by the rules of version ${rules}, so any replica can be rolled back.`;
  return newer < replicas.length
    ? [badge('borrow', 'under way'), ` The new program runs on ${newer} of ${plural(replicas.length, 'replica')}. ${wayBack}`]
    : [badge('own', 'ready to finish'), ` Every replica runs the new program. ${wayBack} To end that, run `, h('code', 'boreal upgrade finish'), '.'];
}

// Asking calls every replica and station of the Accord, so it is done on a change or a press, and never polled.
function hearingPanel() {
  const rows = h('div.scroll'), outcome = h('p.outcome', { role: 'status' });
  async function ask() {
    if (!mayAdminister()) return show(rows, h('p.empty', 'Only an administrator can ask, since that calls every replica and station.'));
    show(outcome, h('span.dim', 'Asking…'));
    show(outcome, await attempt(async () => {
      show(rows, hearingTable(await list('roster/heard')));
      return h('span.dim', `As of ${time(stamp(now()))}. Satellites are not asked.`);
    }));
  }
  return { ask, panel: panel('hearing', 'Who has this roster', [rows, outcome], mayAdminister() && h('button.end', { onclick: ask }, 'Ask again')) };
}

function hearingTable(hearings) {
  const cell = ({ heard, behind, silent }, name) => {
    const lacking = (some, words) => some?.length > 0 && h('small.wrong', `${words}: ${together(some.map(name))}`);
    return h('td', `${heard?.length ?? 0} of ${[heard, behind, silent].flatMap(some => some ?? []).length}`, lacking(behind, 'Behind'), lacking(silent, 'Silent'));
  };
  return table(['Nation', 'Replicas', 'Stations'], hearings.map(({ nation, replicas, stations }) =>
    h('tr', h('td', nationTag(nation)), cell(replicas, String), cell(stations, stationName))), '');
}
