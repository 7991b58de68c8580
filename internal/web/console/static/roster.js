// Rosters: each nation's replicas and stations, and how the nation changes its own.

import { ensure, get, poll } from './api.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { keepers, live, majorityOf, mayAdminister, nations } from './live.js';
import { badge, incompleteNote, failure, nationName, together } from './words.js';

export const title = 'Roster';
export const opensAlways = true; // it has the way out when most stations are dead

// While the nation confirms nothing, it doesn't say what role a token has. It still refuses a change that the token may not make.
const mayTry = () => !live.me || mayAdminister();

export function open(root, _, signal) {
  const [members, changes] = [1, 2].map(() => h('div.scroll'));
  const version = h('span.readout'), outcome = h('p', { role: 'status' }), tools = h('div');
  let nation = live.status.nation;

  const hurry = poll(signal, 3000, async () => {
    const { items, incomplete } = await get('rosters'), roster = items[nation], mayChange = mayTry() && nation === live.status.nation;
    show(version, `version ${roster.version}`);
    show(members, incompleteNote(incomplete), memberTable(roster, nation === live.status.nation, mayChange && (({ number, name }) => change('DELETE', `stations/${number}`, undefined, `Remove ${name} for good?`))),
      nation === live.status.nation && [describeQuorum(keepers()), whoGoesAlone(mayChange && chooseAlone)]);
    show(changes, table(['#Version', 'Change'], (roster.changes ?? []).map((what, i) => h('tr', h('td.number', i + 1), h('td.rest', { title: what }, what))).reverse(), 'All is as the charter lists it.'));
    show(tools, mayChange && forms(roster, change));
  });

  async function change(method, path, body, question, stands = () => true) {
    if (!confirm(question)) return;
    show(outcome, await ensure(method, `roster/${path}`, body, stands).then(() => 'Done. Run “boreal roster save” before you start a process with a new key or address.', problem => h('span.wrong', failure(problem))));
    hurry();
  }
  async function chooseAlone(who) {
    if (!confirm(who === 'centre' ? 'Let the centre go on alone? The nation can’t then be recovered from its keepers, until you have chosen them again and replaced its charter key.'
      : 'Let the keepers go on alone? That takes effect with the nation’s next charter key.')) return;
    show(outcome, await ensure('PUT', 'keepers/alone', { goes_alone: who }, answer => answer.goes_alone === who).then(() => 'Done.', problem => h('span.wrong', failure(problem))));
    hurry();
  }
  async function check() {
    show(outcome, 'Calling every replica and station…');
    show(outcome, await get('roster/heard').then(({ items }) => {
      const behind = items.filter(p => !p.current).map(p => `${p.role} ${p.number} of ${nationName(p.nation)}`);
      const rival = items.find(p => p.rival)?.rival;
      if (rival) return `Some have a rival roster, in which ${rival}.`;
      return behind.length ? `These may not have heard: ${together(behind)}.` : `All ${items.length} replicas and stations have heard.`;
    }, failure));
  }
  const whose = select({ onchange(event) { nation = +event.target.value; hurry(); } }, nations().map(n => [n, nationName(n)]), nation);
  root.append(panel('members', 'Replicas and stations', [members, outcome, tools], field('Of', whose), version),
    panel('changes', 'Changes', changes, mayTry() && h('button', { onclick: check }, 'Who has heard?')));
}

function describeQuorum(stations) {
  const needed = majorityOf(stations), { quorum_ms, changing } = live.status.keepers ?? {};
  return stations.length > 0 && h('p.empty', changing ? 'The keepers are being changed, and most of both the old and the new ones must answer.'
    : needed === stations.length ? 'The loss of any one of these stations stops the nation. Three or more would be safer.'
      : `The nation stops unless ${needed} of its ${stations.length} keepers answer. A spare that is level stands in for one that fails.`,
  quorum_ms !== undefined && ` A majority is ${quorum_ms} ms away.`);
}

function whoGoesAlone(choose) {
  const { goes_alone, alone_waits } = live.status.keepers ?? {}, other = goes_alone === 'centre' ? 'keepers' : 'centre';
  return goes_alone && h('p.empty', `The ${goes_alone} may go on without the ${other}${alone_waits ? `, once ${alone_waits}` : ''}. The ${other} would need the partners’ vote. `,
    choose && h('button', { onclick: () => choose(other) }, `Choose the ${other}`));
}

function describeKeeper(number) {
  const k = live.status.keepers?.stations?.find(({ station }) => station === number);
  return k && `${k.role}, ${k.state === 'level' ? `${k.round_trip_ms} ms` : k.state}`;
}

const isDown = number => [live.status.stations_down, live.status.copy.missing].some(some => some?.includes(number));

function memberTable({ replicas, stations }, own, remove) {
  const row = role => member => h('tr', { 'data-key': `${role} ${member.number}` }, h('td', `${role} ${member.number}`), h('td', member.name, ' ', role === 'station' && isDown(member.number) && badge('lost', 'down')), h('td', own && role === 'station' && describeKeeper(member.number), member.no_antenna && ' (no antenna)'),
    h('td', member.address), h('td', member.api), h('td', h('code', member.key)),
    h('td', role === 'station' && remove && h('button', { onclick: () => remove(member) }, 'Remove')));
  return table(['Process', 'Name', 'Copy', 'Address', 'API', 'Key', ''], [...replicas.map(row('replica')), ...stations.map(row('station'))], '');
}

function forms({ replicas, stations }, change) {
  const input = (name, label, more) => h('input', { name, placeholder: label, 'aria-label': label, autocomplete: 'off', ...more });
  const degrees = most => ({ type: 'number', min: -most, max: most, step: 'any', required: true });
  const processes = [...replicas.map(r => [`replicas/${r.number}`, `replica ${r.number}`]), ...stations.map(s => [`stations/${s.number}`, s.name])];
  function give({ process, key, address, api }) {
    const wanted = { key: key || undefined, address, api }, [kind, number] = process.split('/');
    const stands = roster => roster[kind].some(member => member.number === +number && Object.entries(wanted).every(([name, value]) => !value || member[name] === value));
    change('PUT', process, wanted, `Change ${new Map(processes).get(process)}? It is shut out until it is started anew.`, stands);
  }
  return [
    form('tools', give, field('Give', select({ name: 'process', required: true }, [['', 'choose…'], ...processes])),
      input('key', 'New public key'), input('address', 'New address'), input('api', 'New API address'), h('button', 'Change')),
    form('tools', ({ name, lon, lat, antennas, key, address }) => change('POST', 'stations', { name, position: [+lon, +lat], mask_deg: 5, antennas: +antennas, key, address }, `Add the station ${name}?`),
      input('name', 'Station’s name', { required: true }), input('lon', 'Longitude', degrees(180)), input('lat', 'Latitude', degrees(90)),
      input('antennas', 'Antennas', { type: 'number', min: 1, max: 1000, required: true }), input('key', 'Public key', { required: true }), input('address', 'Address', { required: true }), h('button', 'Add')),
  ];
}
