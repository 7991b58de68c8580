// How old each satellite's orbit is, and loading fresh ones.

import { post } from './api.js';
import { field, h, panel, table } from './dom.js';
import { action } from './forms.js';
import { badge, count, length, nationTag, satelliteLink, together } from './words.js';

const maxRows = 300;
const sources = { charter: 'the charter', pilot: 'its pilot', own: 'loaded here' };

export const age = ageS => ageS < 2 * 86400 ? length(ageS) : `${(ageS / 86400).toFixed(1)} days`;

// orbitTable puts those in trouble first, and then the oldest.
export function orbitTable(orbits, chosen) {
  const trouble = orbit => +!!(orbit.lied || orbit.refused);
  return table(['Satellite', '#Age', 'Pilot', 'Elements from'],
    orbits.toSorted((a, b) => trouble(b) - trouble(a) || b.age_s - a.age_s).slice(0, maxRows).map(orbit =>
      h('tr', { 'data-key': orbit.satellite, class: orbit.satellite === chosen && 'chosen' },
        h('td', satelliteLink(orbit.satellite)), h('td.number', { class: orbit.stale && 'hot' }, age(orbit.age_s)), h('td', nationTag(orbit.pilot)),
        h('td.rest', { title: orbit.refused }, orbit.lied && badge('lost', 'pilot lied'), orbit.refused && badge('overdue', 'notice refused'),
          orbit.stale && badge('overdue', 'stale'), sources[orbit.source]))), '');
}

export const orbitsPanel = () => panel('load', 'Fresh orbits', action('load', async ({ file }) => {
  const { results, unknown } = await post('orbits', { text: await file.text() });
  const outcomes = Map.groupBy(results, result => result.outcome);
  const sums = [...[...outcomes].map(([outcome, some]) => `${count(some.length)} ${outcome}`), unknown && `${count(unknown)} not of this fleet`];
  return [`${together(sums.filter(Boolean))}. `, (outcomes.get('refused') ?? []).slice(0, 5).map(({ name, reason }) => h('span.wrong', `${name}: ${reason}. `))];
}, field('A file of TLEs or OMMs', h('input', { name: 'file', type: 'file', required: true }), 'double'), h('button', 'Load')));
