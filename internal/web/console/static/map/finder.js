// Finding a place by its name or its coordinates.

import { h, show } from '../dom.js';
import { live } from '../live.js';
import { nationName, place } from '../words.js';
import { gazetteer } from './ground.js';

const mostMatches = 8;
const plainLetters = { ø: 'o', æ: 'ae', ð: 'd', þ: 'th', ß: 'ss', ł: 'l' };
const fold = text => text.toLowerCase().normalize('NFD').replace(/\p{M}/gu, '').replace(/[øæðþßł]/g, letter => plainLetters[letter])
  .replace(/[^\p{L}\p{N}]+/gu, ' ').trim();

const number = String.raw`(\d+(?:\.\d+)?)`;
const angle = String.raw`([-−+]?)${number}\s*(?:°\s*(?:${number}\s*['′]\s*(?:${number}\s*["″])?)?)?\s*([NSEW]?)`;
const pair = new RegExp(String.raw`^${angle}(?:\s*[,;]\s*|\s+|(?<=[NSEW]))${angle}$`, 'i');

// coordinates reads "69.65, 18.96" and "69°39′N 18°57′E". Latitude comes first, unless the letters say otherwise.
export function coordinates(text) {
  const parts = text.trim().match(pair);
  if (!parts) return null;
  const [first, second] = [parts.slice(1, 6), parts.slice(6)].map(([sign, degrees, minutes = 0, seconds = 0, side]) => ({
    value: (/[-−SW]/i.test(sign + side) ? -1 : 1) * (+degrees + minutes / 60 + seconds / 3600), isLon: /[EW]/i.test(side), isLat: /[NS]/i.test(side),
  }));
  const [lon, lat] = first.isLon || second.isLat ? [first, second] : [second, first];
  return !lon.isLat && !lat.isLon && Math.abs(lon.value) <= 180 && Math.abs(lat.value) <= 90 ? [lon.value, lat.value] : null;
}

let index;

// Every word typed must begin a word of the place. A whole name comes first, then one that begins so, and then the largest.
async function search(text) {
  const point = coordinates(text), wanted = fold(text);
  if (point) return [{ name: place(point), where: '', point }];
  if (!wanted) return [];
  index ??= [
    ...(await gazetteer()).map(({ name, region, country, point }) => ({ name, where: [...new Set([region === name ? '' : region, country])].filter(Boolean).join(', '), point })),
    ...live.stations.map(({ name, nation, position }) => ({ name, where: `station of ${nationName(nation)}`, point: position })),
  ].map(entry => ({ ...entry, plain: fold(entry.name), words: ` ${fold(`${entry.name} ${entry.where}`)}` }));
  const words = wanted.split(' '), closeness = ({ plain }) => plain === wanted ? 0 : plain.startsWith(wanted) ? 1 : plain.startsWith(words[0]) ? 2 : 3;
  return index.filter(entry => words.every(word => entry.words.includes(` ${word}`))).sort((a, b) => closeness(a) - closeness(b)).slice(0, mostMatches);
}

// finder returns a search box. It calls choose with a point.
export function finder(choose) {
  const input = h('input', {
    id: 'find', type: 'search', role: 'combobox', placeholder: 'A name, or latitude and longitude', autocomplete: 'off', spellcheck: 'false',
    'aria-label': 'Find a place', 'aria-controls': 'matches', 'aria-autocomplete': 'list', 'aria-expanded': 'false', 'aria-keyshortcuts': '/',
  });
  const options = h('ul', { id: 'matches', role: 'listbox', 'aria-label': 'Places', hidden: true }), none = h('p', { role: 'status' });
  let matches = [], active = 0, searching;

  function offer(found, why) {
    matches = found;
    options.hidden = !matches.length;
    input.setAttribute('aria-expanded', matches.length > 0);
    if (matches.length) input.setAttribute('aria-activedescendant', `match-${active}`);
    else input.removeAttribute('aria-activedescendant');
    show(options, matches.map((match, i) => h('li', { id: `match-${i}`, role: 'option', 'aria-selected': `${i === active}`, onclick: () => take(match) },
      match.name, h('small', match.where))));
    show(none, why);
  }
  function take({ name, point }) {
    input.value = name;
    offer([]);
    choose(point);
  }

  input.addEventListener('input', () => {
    const text = input.value;
    searching = search(text).then(found => {
      active = 0;
      if (text === input.value) offer(found, !found.length && text.trim() && 'No town or station has that name. Coordinates go like this: 69.65 N, 18.96 E.');
    }, () => offer([], 'The names of places can’t be fetched just now. Coordinates still work.'));
  });
  input.addEventListener('keydown', async event => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (!step && event.key !== 'Enter') return;
    event.preventDefault();
    await searching;
    if (!matches.length) return;
    if (!step) return take(matches[active]);
    active = (active + step + matches.length) % matches.length;
    offer(matches);
  });
  input.addEventListener('focus', () => input.select());
  input.addEventListener('blur', () => offer([]));
  options.addEventListener('mousedown', event => event.preventDefault()); // or the blur would come before the click
  return h('div.finder', input, h('kbd', { 'aria-hidden': 'true' }, '/'), options, none);
}
