// How things are written and coloured, the same on every page.

import { h } from './dom.js';
import { address, live, now, partner, seconds, stamp, stationOf } from './live.js';

const palette = ['#5ab8f5', '#f0a35c', '#b79bf7', '#74d69a', '#f287b7', '#dcd66b', '#5fd9d4'];

export const colour = (nation, percent = 100) => palette[nation] ? palette[nation] + Math.round(2.55 * percent).toString(16).padStart(2, '0')
  : `hsla(${nation * 137.5 % 360}, 65%, 70%, ${percent / 100})`;
export const tint = nation => ({ '--nation': colour(nation) });
export const nationName = nation => (partner(nation) ?? live.status).name ?? `Nation ${nation}`;
export const satelliteName = satellite => live.satellites[satellite]?.name ?? `satellite ${satellite}`;
export const stationName = station => (stationOf(station) ?? live.status.keepers?.stations?.find(k => k.station === station))?.name ?? `station ${station}`;

export const nationTag = (nation, text = nationName(nation)) => h('span.nation', { style: tint(nation) }, text);
export const satelliteLink = satellite => satellite == null ? '–' : h('a', { href: address('satellite', { satellite }) }, satelliteName(satellite));
export const spaced = word => word.replaceAll('_', ' ');
export const badge = (kind, text = spaced(kind)) => h('span.badge', { class: kind }, text);

export const count = number => number.toLocaleString('en');
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;
export const together = names => new Intl.ListFormat('en-GB').format(names);
export const sentence = text => text.charAt(0).toUpperCase() + text.slice(1).replace(/[^.]$/, '$&.');

const scaled = (amount, units) => {
  const step = amount < 1e3 ? 0 : amount < 1e6 ? 1 : amount < 1e9 ? 2 : 3;
  return `${+(amount / 1000 ** step).toPrecision(3)} ${units[step]}`;
};
export const energy = energyJ => scaled(energyJ, ['J', 'kJ', 'MJ', 'GJ']);
export const storage = storageMB => scaled(storageMB, ['MB', 'GB', 'TB', 'PB']);

// time leaves the date out if it is today's.
export function time(text) {
  const today = stamp(now()).slice(0, 10);
  return (text.startsWith(today) ? '' : `${text.slice(5, 10)} `) + text.slice(11, 19);
}

export function length(spanS) {
  const s = Math.floor(Math.abs(spanS));
  const two = number => `${Math.floor(number)}`.padStart(2, '0');
  if (s < 60) return `${s} s`;
  return s < 3600 ? `${Math.floor(s / 60)} m ${two(s % 60)} s` : `${Math.floor(s / 3600)} h ${two(s / 60 % 60)} m`;
}

export const spanOf = (start, end) => `from ${time(start)} ${end ? `until ${time(end)}` : 'with no end'}`;
export const until = text => seconds(text) >= now() ? `in ${length(seconds(text) - now())}` : `${length(seconds(text) - now())} ago`;
export const place = ([lon, lat]) => `${Math.abs(lat).toFixed(2)}° ${lat < 0 ? 'S' : 'N'}, ${Math.abs(lon).toFixed(2)}° ${lon < 0 ? 'W' : 'E'}`;

export function meter(part, whole, attributes = {}) {
  return h('span.meter', attributes, h('span', { style: { width: `${Math.max(0, Math.min(100, 100 * part / whole || 0)).toFixed(1)}%` } }));
}

const labels = {
  not_before: '“From”', not_after: '“Until”', duration_s: '“Seconds”', energy_j: '“Energy”', storage_mb: '“Storage”', min_sun_deg: '“Least sun”',
  max_off_nadir_deg: '“Widest angle”', if_short: '“If short”', every_s: '“Repeat”', scene_km: '“Scene”', seal_key: '“Seal key”', in_turn: '“in turn”', best_angle: '“best angle”',
  max_borrowed_s: '“Borrow at most”',
};

// plain writes the API's times and the names of its fields as the forms do.
export const plain = text => text?.replace(/\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ/g, time).replace(/\b[a-z]+(_[a-z]+)+\b/g, name => labels[name] ?? name);

// The console draws each order's id itself, and has a button for the next attempt.
export const adviceOf = ({ advice, resend = '' }) => plain(advice?.replace(resend, ''));
export const explain = ({ message }) => sentence(plain(message));

// failure is for a write that failed. Only a 4xx shows that it changed nothing.
export const failure = ({ message, status }) =>
  explain({ message }) + (status >= 400 && status < 500 ? '' : ' It may have taken effect all the same, so look before trying again.');

// stillFailing says how a failed write stands now, given that a later read doesn't show it. An outage that is over is no longer the reason.
export const stillFailing = (problem, what) => problem.final || live.status.halted || !live.status.ready || live.status.copy.missing ? failure(problem)
  : `The nation answers, but ${what} has not taken effect so far. Press again if it is still wanted.`;

export const degrees = angle => `${angle.toFixed(1)}°`;

// incompleteNote is for an answer's mark "incomplete".
export const incompleteNote = why => why && h('span.dim', ` The list may be incomplete: ${why}.`);

// noAnswer stands where an empty list, or an old one, would pass for the truth.
export const noAnswer = 'Can’t tell until this replica has answered.';

export const cost = ({ duration_s, energy_j, storage_mb }) => `${length(duration_s)}, ${energy(energy_j)}, ${storage(storage_mb)}`;

// limits says what an order or a campaign asked of its images.
export const limits = asked => [
  asked.sensor, 'min_sun_deg' in asked && `sun at least ${asked.min_sun_deg}°`, asked.max_off_nadir_deg && `at most ${asked.max_off_nadir_deg}° off nadir`,
  asked.prefer && spaced(asked.prefer), 'max_borrowed_s' in asked && (asked.max_borrowed_s ? `borrows for at most ${length(asked.max_borrowed_s)} in all` : 'never borrows'),
].filter(Boolean).join(', ');

// purpose says what a motion would do.
export const purpose = ({ kind, nation, mandate, satellites, lifts, lifts_on_added, revokes_on_added }) =>
  `${kind} ${nationName(nation)}’s mandate ${mandate} on ${satellites ? plural(satellites.length, 'satellite') : 'every satellite'}` +
  (satellites && revokes_on_added ? ', and on any added satellite' : '') +
  (lifts ? `, and lift its revocation on ${plural(lifts.length, 'satellite')}` : '') +
  (lifts_on_added ? ', and lift its revocation on any added satellite' : '');

// fleetPurpose says what a change of the fleet would do.
export const fleetPurpose = ({ add, retire, retire_at }) => together([
  add && `add ${together(add.map(({ name, kind }) => `${name} (${kind})`))}`,
  retire && `retire ${together(retire.map(satelliteName))} at ${time(retire_at)}`,
].filter(Boolean));
