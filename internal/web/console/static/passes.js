// Passes: the countdown to each cutoff, and whose segments are in.

import { list, poll } from './api.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { isFlown, isSilent, live, nations, now, remember, seconds, stamp, tick } from './live.js';
import { satelliteChoice } from './orders.js';
import { badge, incompleteNote, length, meter, nationName, nationTag, noAnswer, plural, satelliteLink, stationName, time, tint } from './words.js';

export const title = 'Passes';

const maxRows = 50;
const closeS = 300;

export function open(root, parameters, signal) {
  const filters = form('tools', () => {},
    field('Stations of', select({ name: 'nation' }, [['', 'everyone'], ...nations().map(n => [n, nationName(n)])], parameters.nation ?? live.status.nation)),
    field('Satellite', satelliteChoice(parameters.satellite, ['', 'any'])));
  const coming = h('div.scroll'), underWay = h('div.scroll'), tally = h('span.readout');
  root.append(panel('coming', 'Next cutoffs', coming, filters), panel('under-way', 'Sealed and in contact', underWay, tally));

  let passes = [], knownUntilS = 0, incomplete;
  const { nation, satellite } = filters.elements;
  const hurry = poll(signal, 2000, async () => {
    // Enough to fill the page, and no more: a large fleet has thousands an hour.
    const crowd = satellite.value ? 1 : live.satellites.length / (nation.value ? nations().length : 1);
    const aheadS = Math.min(maxRows * 600 / crowd + 4 * live.status.speed, 6 * 3600);
    const toS = now() + 300 + aheadS, asked = satellite.value;
    let why;
    const fresh = await list('passes', { satellite: asked, from: stamp(now()), to: stamp(toS), limit: 5000 }, { onPage: page => why ??= page.incomplete });
    if (asked === satellite.value) [passes, knownUntilS, incomplete] = [fresh, toS, why];
    draw();
  });
  filters.addEventListener('change', () => {
    remember('passes', { nation: nation.value || 'all', satellite: satellite.value });
    [passes, knownUntilS] = [[], 0];
    hurry();
  });

  function draw() {
    const nowS = now(), isKnown = nowS < knownUntilS;
    const shown = passes.filter(pass => (!nation.value || pass.nation === +nation.value) && seconds(pass.end) > nowS);
    const sealed = shown.filter(pass => seconds(pass.cutoff) <= nowS).reverse();
    show(coming, incompleteNote(incomplete), table(['#Cutoff in', '', 'Starts', '#Lasts', 'Satellite', 'Station', ''],
      shown.filter(pass => seconds(pass.cutoff) > nowS).slice(0, maxRows).map(pass => {
        const leftS = seconds(pass.cutoff) - nowS;
        return row(pass, h('td.number.countdown', { class: leftS < closeS && 'close' }, length(leftS)), h('td', meter(leftS, 3 * closeS, { class: leftS < closeS && 'close' })),
          h('td.time', time(pass.start)), h('td.number', length(seconds(pass.end) - seconds(pass.start))));
      }), isKnown ? 'No pass is coming up.' : noAnswer));
    show(underWay, table(['Stage', '#Ends in', 'Satellite', 'Station', 'Segments in'], sealed.slice(0, maxRows).map(pass => {
      const [startS, endS] = [seconds(pass.start), seconds(pass.end)];
      return row(pass, h('td', nowS < startS ? badge('sealed') : !isFlown(pass) ? badge('lost', 'no contact') : !pass.reachable ? badge('doubt', 'out of reach')
        : meter(nowS - startS, endS - startS, { style: tint(pass.nation) })), h('td.number.countdown', length(endS - nowS)));
    }), isKnown ? 'No pass is under way.' : noAnswer));
    show(tally, isKnown && plural(sealed.filter(pass => seconds(pass.start) <= nowS && isFlown(pass) && pass.reachable).length, 'contact'));
  }
  tick(signal, 500, draw);
}

const row = (pass, ...timing) => h('tr', { 'data-key': `${pass.station} ${pass.satellite} ${pass.start}` }, timing,
  h('td', satelliteLink(pass.satellite), isSilent(pass.satellite) && [' ', badge('lost', 'silent')]), h('td', nationTag(pass.nation, stationName(pass.station))),
  h('td', pass.segments ? segments(pass.segments) : pass.reachable ? seconds(pass.cutoff) <= now() && h('span.dim', 'none reported') : badge('lost', 'out of reach')));

const segments = present => h('span.segments', { role: 'img', 'aria-label': present.map(nationName).join(', ') || 'none' },
  nations().map(n => h('i', { class: present.includes(n) && 'in', style: tint(n), title: nationName(n) }, nationName(n)[0])));
