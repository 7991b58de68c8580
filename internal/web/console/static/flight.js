// Blackouts, station outages and the age of each orbit, and how the nation announces its own.

import { ensure, list, newWriteId, pause, poll, post } from './api.js';
import { field, form, h, panel, show, table } from './dom.js';
import { live, mayAdminister, now, seconds, stamp } from './live.js';
import { waiting } from './satellite.js';
import { badge, count, failure, length, nationTag, plural, satelliteLink, satelliteName, sentence, spanOf, stationName, time, together } from './words.js';

export const title = 'Flight';

const mostRows = 300;
const countWithinMs = 5000;
const sources = { charter: 'the charter', pilot: 'its pilot', own: 'loaded here' };

export function open(root, _, signal) {
  const [closures, orbits] = [1, 2].map(() => h('div.scroll'));
  const [closed, loaded] = [1, 2].map(() => h('p.outcome', { role: 'status' }));
  const subjects = h('select', { name: 'path', required: true }), shown = h('span.readout');

  const hurryClosures = poll(signal, 2000, async () => {
    const [blackouts, outages] = await Promise.all([list('blackouts'), list('outages')]);
    show(closures, closureTable([
      ...blackouts.map(b => ({ ...b, path: `satellites/${b.satellite}`, name: satelliteName(b.satellite), link: satelliteLink(b.satellite) })),
      ...outages.map(o => ({ ...o, path: `stations/${o.station}`, name: stationName(o.station) })),
    ], lift));
  });
  const hurryOrbits = poll(signal, 10000, async () => {
    const all = await list('orbits');
    show(orbits, orbitTable(all));
    show(shown, all.length > mostRows ? `the oldest ${mostRows} of ${count(all.length)}` : 'oldest first');
    show(subjects, ours(all));
  });

  async function attempt(outcome, work) {
    show(outcome, await work().catch(problem => h('span.wrong', failure(problem))));
    hurryClosures();
    hurryOrbits();
  }
  function lift({ path, name, nation, start, end, reason }) {
    if (!confirm(`Open ${name} for that time again?`)) return;
    for (const asked of unanswered.keys()) if (JSON.parse(asked)[0] === path) unanswered.delete(asked);
    attempt(closed, () => ensure('POST', `${path}/open`, { only: { nation, start, end, reason } }).then(() => `Lifted. Orders that it has spoiled stay so.`));
  }
  // Announcements that have no final answer yet. A second press repeats the same write, unless its "now" is two minutes old.
  const unanswered = new Map();
  let isCounting = false;
  async function close({ path, start, hours, reason }) {
    if (isCounting) return;
    const name = subjects.selectedOptions[0].text, asked = JSON.stringify([path, start, hours, reason]);
    const isRepeat = () => unanswered.has(asked) && (start || now() - unanswered.get(asked).fromS < 120);
    const spanFrom = fromS => ({ start: stamp(fromS), end: hours ? stamp(fromS + 3600 * hours) : undefined });
    const planned = spanFrom(start ? seconds(`${start}Z`) : isRepeat() ? unanswered.get(asked).fromS : now());
    isCounting = true;
    const cost = await costOf(path, planned);
    isCounting = false;
    if (signal.aborted || !confirm(`Close ${name} ${spanOf(planned.start, planned.end)}? ${cost}`)) return;
    const repeated = isRepeat();
    if (!repeated) unanswered.set(asked, { id: newWriteId(), fromS: start ? seconds(`${start}Z`) : now() });
    const { id, fromS } = unanswered.get(asked);
    const announce = id => post(`${path}/close`, { ...spanFrom(fromS), reason }, id);
    // Another desk may have lifted the first press's closure. If it stands, announcing it anew changes nothing.
    const anew = () => announce(unanswered.set(asked, { id: newWriteId(), fromS }).get(asked).id);
    attempt(closed, () => announce(id).then(() => repeated && anew()).then(() => {
      unanswered.delete(asked);
      return `Announced for ${name}.${repeated && !start ? ' It counts from the first press.' : ''}`;
    }, problem => {
      if (problem.final) unanswered.delete(asked);
      throw problem;
    }));
  }
  function load({ file, force }) {
    show(loaded, 'Loading…');
    attempt(loaded, async () => {
      const body = { text: await textOf(file), force: !!force };
      // That code says that an earlier press took effect, and that other elements have since replaced these.
      return sumUp(await post('orbits', body).catch(problem => problem.code === 'already_done' ? post('orbits', body) : Promise.reject(problem)));
    });
  }

  root.append(
    panel('closures', 'Blackouts and station outages', [closures, closed, mayAdminister() && form('tools', close,
      field('Close', subjects), field('From, UTC', h('input', { name: 'start', type: 'datetime-local', title: 'Left blank: now' })),
      field('For hours', h('input', { name: 'hours', type: 'number', min: 0.17, max: 100000, step: 'any', placeholder: 'no end' })),
      field('Reason', h('input', { name: 'reason', maxlength: 200, autocomplete: 'off' })), h('button', 'Announce'))]),
    panel('orbits', 'Orbits', [orbits, loaded, mayAdminister() && form('tools', load,
      field('TLEs or OMMs', h('input', { name: 'file', type: 'file', required: true })),
      field('Even if older or far off', h('input', { name: 'force', type: 'checkbox' })), h('button', 'Load'))], shown));
}

// costOf says which granted orders a closure would spoil. It gives up soon, since a blackout may be pressing.
async function costOf(path, { start, end }) {
  const [kind, satellite] = path.split('/'), general = 'Every nation loses the orders that need it in that time.';
  if (kind !== 'satellites') return general;
  let mayLack;
  const onPage = ({ incomplete, unheard, partial }) => mayLack ||= incomplete || unheard?.length || partial?.length;
  const read = what => list(what, { satellite, from: start, to: end, state: waiting, limit: 10000 }, { onPage });
  const [ours, theirs] = await Promise.race([Promise.all([read('orders'), read('claims')]).catch(() => []), pause(countWithinMs)]) ?? [];
  if (!ours) return `${general} How many can’t be told just now.`;
  return `That costs ${plural(ours.length, 'order')} of ours and ${count(theirs.length)} of our partners’${mayLack ? ', and any that we have not heard of' : ''}.`;
}

// A FileReader goes by a byte order mark, which file.text() doesn't.
const textOf = file => new Promise((resolve, reject) =>
  Object.assign(new FileReader(), { onload() { resolve(this.result); }, onerror() { reject({ message: 'that file can’t be read', status: 400 }); } }).readAsText(file));

function sumUp({ results, unknown, absent }) {
  const outcomes = Map.groupBy(results, result => result.outcome);
  const sums = [...[...outcomes].map(([outcome, some]) => `${count(some.length)} ${outcome}`), unknown && `${count(unknown)} not of this fleet`];
  return [sentence(together(sums.filter(Boolean))), absent && ` The file lacks ${plural(absent, 'satellite')}.`,
    (outcomes.get('refused') ?? []).slice(0, 3).map(({ name, reason }) => h('span.wrong', ` ${name}: ${reason}.`))];
}

function ours(orbits) {
  const us = live.status.nation;
  const group = (label, options) => h('optgroup', { label }, options.map(([value, text]) => h('option', { value, 'data-key': value }, text)));
  return [h('option', { value: '' }, 'choose…'),
    group('Our stations', live.stations.filter(s => s.nation === us).map(s => [`stations/${s.station}`, stationName(s.station)])),
    group('Satellites that we pilot', orbits.filter(o => o.pilot === us).map(o => [`satellites/${o.satellite}`, o.name]))];
}

function closureTable(closures, lift) {
  return table(['What', 'By', 'From', 'Until', 'Stands', 'Reason', ''], closures.toSorted((a, b) => seconds(a.start) - seconds(b.start)).slice(0, mostRows).map(c =>
    h('tr', { 'data-key': `${c.path} ${c.start}` }, h('td', c.link ?? c.name), h('td', nationTag(c.nation)), h('td.time', time(c.start)), h('td.time', c.end ? time(c.end) : 'no end'),
      h('td', seconds(c.start) <= now() ? badge('lost', 'closed') : badge('queued', 'to come')), h('td.rest', { title: c.reason }, h('bdi', c.reason)),
      h('td', c.nation === live.status.nation && mayAdminister() && h('button', { onclick: () => lift(c), 'aria-label': `Open ${c.name}` }, 'Open')))),
  'No satellite or station is closed, or about to be.');
}

function orbitTable(orbits) {
  const age = ageS => ageS < 0 ? `in ${length(ageS)}` : ageS < 2 * 86400 ? length(ageS) : `${(ageS / 86400).toFixed(1)} days`;
  return table(['Satellite', '#Age', 'Pilot', 'Elements from'], orbits.toSorted((a, b) => b.age_s - a.age_s).slice(0, mostRows).map(o =>
    h('tr', { 'data-key': o.satellite }, h('td', satelliteLink(o.satellite)), h('td.number', age(o.age_s)), h('td', nationTag(o.pilot)),
      h('td.rest', sources[o.source], ' ', o.stale && badge('overdue', 'stale')))), '');
}
