// Closing satellites and stations, and opening them again.

import { insist, list, poll } from './api.js';
import { field, h, panel, select, show, table } from './dom.js';
import { action, attempt, timeField, timeOf } from './forms.js';
import { live, mayAdminister, now, seconds, stamp } from './live.js';
import { badge, nationTag, plural, satelliteLink, satelliteName, stationName, time } from './words.js';

export function blackoutsPanel(signal) {
  const rows = h('div.scroll'), complaint = h('p.outcome', { role: 'alert' }), what = select({ name: 'path', required: true }, []);
  const us = live.status.nation;

  const hurry = poll(signal, 2000, async () => {
    const [blackouts, stations] = await Promise.all([list('blackouts'), list('stations')]);
    const closures = [
      ...blackouts.map(blackout => ({
        ...blackout, path: `satellites/${blackout.satellite}`, name: satelliteName(blackout.satellite), link: satelliteLink(blackout.satellite), by: blackout.pilot,
      })),
      ...stations.flatMap(({ station, nation, outages = [] }) => outages.map(outage => ({ ...outage, path: `stations/${station}`, name: stationName(station), by: nation }))),
    ];
    show(rows, table(['What', 'By', 'From', 'Until', 'Stands', 'Reason', '~Open'], closures.map(row), 'No satellite, and none of our stations, is closed or about to be.'));
  });
  // A nation closes the satellites that it pilots, and its own stations.
  poll(signal, 30000, async () => {
    const group = (label, options) => options.length > 0 && h('optgroup', { label }, options.map(([value, text]) => h('option', { value }, text)));
    show(what, h('option', { value: '' }, 'choose…'),
      group('Our stations', live.stations.filter(({ nation }) => nation === us).map(({ station }) => [`stations/${station}`, stationName(station)])),
      group('Satellites that we pilot', (await list('orbits')).filter(({ pilot }) => pilot === us).map(({ satellite }) => [`satellites/${satellite}`, satelliteName(satellite)])));
  });

  function row(closure) {
    const { path, name, link, by, start, end, reason, on_board, expired, spoiled } = closure;
    return h('tr', { 'data-key': `${path} ${start}` }, h('td', link ?? name), h('td', nationTag(by)), h('td.time', time(start).slice(0, -3)),
      end ? h('td.time', time(end).slice(0, -3)) : h('td.dim', 'no end'),
      h('td', seconds(start) <= now() ? badge('lost', 'closed') : badge('queued', 'to come'), on_board === false && badge('none', 'not on board yet'),
        expired + spoiled > 0 && badge('overdue', `costs ${plural(expired + spoiled, 'order')}`)),
      h('td.rest', { title: reason }, h('bdi', reason)),
      h('td.number', by === us && mayAdminister() && h('button', { onclick: () => reopen(closure), 'aria-label': `Open ${name}` }, 'Open')));
  }

  async function reopen({ path, name, start }) {
    if (!confirm(`Open ${name} again?`)) return;
    show(complaint, await attempt(() => insist(`${path}/open`, { at: stamp(Math.max(seconds(start), now())) }).then(() => '')));
    hurry();
  }

  const closer = mayAdminister() && action('close', async ({ path, start, end, reason }) => {
    const name = what.selectedOptions[0].text;
    if (!confirm(`Close ${name}? ${path.startsWith('sat') ? 'Every nation loses its orders in that time.' : 'Its contacts move to other antennas, if there is room.'}`)) return '';
    await insist(`${path}/close`, { start: timeOf(start), end: timeOf(end), reason });
    hurry();
    return `${name} is closed ${start ? `from ${time(timeOf(start)).slice(0, -3)}` : 'from now'}, until ${end ? time(timeOf(end)).slice(0, -3) : 'it is opened'}.`;
  },
  field('Satellite or station', what, 'double'), field('Reason', h('input', { name: 'reason', maxlength: 64, autocomplete: 'off' }), 'wide'),
  timeField('From, UTC; blank is now', 'start'), timeField('Until, UTC; blank is open-ended', 'end'), h('button', 'Close it'));
  return panel('blackouts', 'Blackouts', [closer, complaint, rows]);
}
