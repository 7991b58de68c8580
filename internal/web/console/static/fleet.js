// The fleet: its satellites, and the votes to add or retire some.

import { castVote, list, poll } from './api.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { live, mayAdminister } from './live.js';
import { satelliteChoice } from './orders.js';
import { badge, failure, fleetPurpose, nationName, satelliteLink, satelliteName, sentence, time, together } from './words.js';

export const title = 'Fleet';

export function open(root, _, signal) {
  const [members, changes] = [1, 2].map(() => h('div.scroll'));
  const complaint = h('p.wrong', { role: 'alert' });

  const hurry = poll(signal, 3000, async () => {
    const [all, satellites] = await Promise.all([list('fleet-changes'), list('satellites')]);
    live.satellites = satellites;
    show(members, table(['#Number', 'Satellite', 'Kind', 'Retired from'], satellites.map(({ satellite, kind, retired_at }) =>
      h('tr', h('td.number', satellite), h('td', satelliteLink(satellite)), h('td', kind), h('td', retired_at && time(retired_at)))), ''));
    show(changes, table(['Change', 'Votes', ''], all.map(row).reverse(), 'The fleet is as the charter lists it.'));
  });

  async function cast(path, body, question) {
    if (!confirm(`${question} This takes the place of the nation’s vote for any other open change.`)) return;
    show(complaint, await castVote(path, body, live.status.nation).then(() => '', failure));
    hurry();
  }
  const row = change => h('tr',
    h('td.change', sentence(fleetPurpose(change)), change.reason && h('p.dim', h('bdi', change.reason)), change.add?.map(({ address, key }) => h('p.dim', `${address}, key `, h('code', key)))),
    h('td', standing(change)),
    h('td', !change.carried && mayAdminister() && !change.voters.includes(live.status.nation) &&
      h('button', { 'data-key': change.id, onclick: () => cast(`fleet-changes/${change.id}/votes`, {}, `Vote to ${fleetPurpose(change)}?`) }, 'Vote')));
  root.append(panel('members', 'Changes of the fleet', [changes, complaint, mayAdminister() && forms(cast)]), panel('changes', 'Satellites', members));
}

function standing({ carried, voters, needed, signers_needed }) {
  if (carried) return badge('own', 'carried');
  return voters.length >= needed ? `carries once ${signers_needed} nations are in touch` : `${voters.length} of ${needed}: ${together(voters.map(nationName))}`;
}

function forms(cast) {
  const input = (name, label, tag = 'input') => h(tag, { name, placeholder: label, 'aria-label': label, autocomplete: 'off', required: true });
  return [
    form('tools', satellite => cast('fleet-changes', { add: [satellite] }, `Vote to add ${satellite.name}?`),
      input('name', 'Name'), field('Kind', select({ name: 'kind' }, [['imaging', 'imaging'], ['relay', 'relay']])), input('elements', 'TLE or OMM', 'textarea'),
      input('address', 'Address'), input('key', 'Public key'), input('seal_key', 'Seal key'), h('button', 'Propose to add')),
    form('tools', ({ satellite, reason }) => cast('fleet-changes', { retire: [+satellite], reason }, `Vote to retire ${satelliteName(+satellite)} for good, from beyond the horizon?`),
      field('Satellite', satelliteChoice()), input('reason', 'Reason'), h('button', 'Propose to retire')),
  ];
}
