// One satellite: who holds which seconds, the orders on them, the passes, and the budgets.

import { get, list, poll } from './api.js';
import { field, form, h, panel, select, show, svg, table } from './dom.js';
import { address, live, nations, now, remember, seconds, stamp, tick } from './live.js';
import { mayHaveRun } from './order.js';
import { satelliteChoice } from './orders.js';
import { badge, count, incompleteNote, energy, length, meter, nationName, nationTag, noAnswer, spaced, spanOf, stationName, storage, time, tint } from './words.js';

export const title = 'Satellite';

const spans = [[600, '10 minutes'], [1800, '30 minutes'], [3600, '1 hour'], [7200, '2 hours'], [14400, '4 hours']];
export const waiting = 'held,accepted,sealed,on_board';
const budgetHours = 4;
const endedFreshMs = 10_000;
const labelsPx = 104, axisPx = 26, passPx = 17, rowPx = 36;

export function open(root, parameters, signal) {
  const move = part => () => {
    fixedS = part ? startS() + part * span.value : null;
    change();
  };
  const choice = chosen => satelliteChoice(chosen, ...chosen && !live.satellites[chosen] ? [[chosen, `no. ${chosen}`]] : []);
  const tools = form('tools', () => {}, field('Satellite', choice(parameters.satellite ?? live.lab?.crisis?.satellites[0])),
    field('Span', select({ name: 'span' }, spans, parameters.span ?? 14400)),
    [['Earlier', -0.5], ['Now', 0], ['Later', 0.5]].map(([label, part]) => h('button', { type: 'button', 'data-repeats': true, onclick: move(part) }, label)));
  const chart = h('div.scroll'), budgets = h('div.scroll'), about = h('span.readout'), closed = h('div.blackouts', { role: 'status' });
  root.append(panel('timeline', 'Timeline', [closed, chart], tools, legend()), panel('budgets', 'Energy and storage, claimed of held', budgets, about));

  const { satellite, span } = tools.elements;
  let fixedS = +parameters.from || null, view, changes = 0, listed = live.satellites.length;
  // Following the clock, it moves in steps, since a chart that slides can't be read.
  const startS = () => fixedS ?? Math.floor(now() / (span.value / 4)) * (span.value / 4);

  const ownOrders = orderReader();
  const hurry = poll(signal, 2000, async () => {
    const number = +satellite.value, fromS = startS(), toS = fromS + +span.value, asked = changes;
    if (listed < live.satellites.length) satellite.replaceChildren(...choice(satellite.value).options);
    listed = live.satellites.length;
    if (!live.satellites[number]) return show(chart, h('p.empty', `The fleet has no satellite ${satellite.value}.`));
    const within = { satellite: number, from: stamp(fromS), to: stamp(toS), limit: 5000 };
    const hours = Math.max(budgetHours, Math.ceil(toS / 3600) - Math.floor(fromS / 3600));
    // Passes and our own orders don't come from the mirror, so they are drawn while it refills.
    let refilling, halted;
    const meanwhile = nothing => problem => {
      if (problem.refilling) refilling = problem;
      else if (problem.code === 'halted') halted = true;
      else throw problem;
      return nothing;
    };
    // An empty row must not pass for a partner that has no orders.
    const lacking = new Map(), whyIncomplete = new Set();
    const onPage = ({ unheard = [], partial = [], incomplete }) => {
      whyIncomplete.add(incomplete);
      for (const { nation } of partial) lacking.set(nation, 'partial');
      for (const nation of unheard) lacking.set(nation, 'unheard');
    };
    const theirs = state => list('claims', { ...within, state }, { onPage }).catch(meanwhile([]));
    const [quota, passes, orders, claims, expired, allBlackouts] = await Promise.all([
      get(`satellites/${number}/quota`, { from: stamp(fromS), hours }).catch(meanwhile({ hours: [] })), list('passes', within, { onPage }),
      ownOrders(within, onPage).catch(meanwhile([])), theirs(`${waiting},executed`), theirs('expired'), list('blackouts', {}, { onPage }).catch(meanwhile([])),
    ]);
    if (asked !== changes) return;
    const blackouts = allBlackouts.filter(blackout => blackout.satellite === number);
    show(closed, blackouts.map(describeBlackout));
    view = { fromS, toS, hours: quota.hours, passes, blackouts, lacking, claims: [...claims, ...expired.filter(mayHaveRun), ...orders.map(order => ({ ...order, start: order.window.start }))] };
    const { kind, sensor, slew_s, energy_j, storage_mb, altitude_km, last_heard, missed_passes, silent } = live.satellites[number];
    show(about, silent && [badge('lost', `silent for ${missed_passes} passes`), ' '], last_heard ? `Last heard ${time(last_heard)}; ` : 'Not heard yet; ',
      `${sensor ?? kind}, ${slew_s ? `${slew_s} s to slew, ` : ''}${Math.round(altitude_km)} km up; ${energy(energy_j)} and ${storage(storage_mb)} an hour for all nations.`, [...whyIncomplete].sort().map(incompleteNote));
    const missing = halted ? 'A halted nation can’t say who holds what.' : refilling && 'Holdings and partners’ orders show again once this replica has caught up.';
    show(budgets, missing ? h('p.empty', missing) : budgetTable(quota.hours.slice(0, budgetHours)));
    draw();
    if (refilling) throw refilling; // for the alarm
  });

  function change() {
    remember('satellite', { satellite: satellite.value, span: span.value, from: fixedS });
    clear();
    hurry();
  }
  function clear() {
    [view, changes] = [null, changes + 1];
    for (const part of [chart, budgets]) show(part, h('p.empty', noAnswer));
    for (const part of [about, closed]) show(part);
  }
  clear();
  function draw() {
    if (view) show(chart, timeline(view, chart.clientWidth));
  }
  tools.addEventListener('change', change);
  // Only the line for now moves between polls.
  tick(signal, 200, () => view && chart.querySelector('.now')?.setAttribute('transform', `translate(${scale(view, chart.clientWidth)(now())})`));
}

// Finding executed orders costs the node a search of whole days, so ask for them
// at once only when the chart has moved, or one that was waiting has ended. An order
// can also come and go between two looks, or be corrected after its end.
function orderReader() {
  let last = { waits: [] };
  return async (within, onPage) => {
    const range = JSON.stringify(within);
    const waits = await list('orders', { ...within, state: waiting, newest: true }, { onPage });
    const ids = new Set(waits.map(order => order.id));
    const atMs = performance.now();
    const isSame = range === last.range && atMs < last.atMs + endedFreshMs && last.waits.every(order => ids.has(order.id));
    const ended = state => list('orders', { ...within, state, newest: true });
    last = { range, waits, atMs: isSame ? last.atMs : atMs, ran: isSame ? last.ran : [...await ended('executed'), ...(await ended('expired')).filter(order => order.window && mayHaveRun(order))] };
    return [...last.ran, ...waits];
  };
}

const describeBlackout = ({ nation, start, end, reason }) =>
  h('p', badge('lost', 'blackout'), `${nationName(nation)} has closed it ${spanOf(start, end)}`, reason && [': ', h('bdi', reason)], '. No order runs in that time.');

function legend() {
  const key = (kind, text) => h('span', h('i', { class: kind }), text);
  return h('div.legend.end', { style: tint(live.status.nation) }, key('dealt', 'held by charter'), key('moved', 'came by deed'), key('claim', 'order'), key('ran', 'executed'), key('doubt', 'may have run'), key('cutoff', 'cutoff'));
}

const scale = ({ fromS, toS }, widthPx) => atS => +(labelsPx + (Math.max(fromS, Math.min(toS, atS)) - fromS) / (toS - fromS) * (widthPx - labelsPx - 12)).toFixed(1);

function timeline(view, widthPx) {
  const x = scale(view, widthPx);
  const tiers = stack(view.passes, view, widthPx);
  const rowsTop = axisPx + Math.max(5, tiers.length) * passPx + 10, heightPx = rowsTop + nations().length * rowPx + 6;
  const stepS = [60, 120, 300, 600, 1200].find(step => (view.toS - view.fromS) / step <= 15);
  const marks = [];
  for (let atS = Math.ceil(view.fromS / stepS) * stepS; atS < view.toS; atS += stepS) marks.push(atS);
  return svg('svg', { width: widthPx, height: heightPx, role: 'group', 'aria-label': 'Passes, and each nation’s seconds and orders' },
    svg('g', marks.map(atS => [
      svg('path.rule', { class: atS % 3600 === 0 && 'hour', d: `M${x(atS)} 8V${heightPx}` }),
      svg('text.axis', { x: x(atS) + 5, y: 18 }, stamp(atS).slice(11, 16)),
    ])),
    svg('text.axis', { x: 12, y: axisPx + 13 }, 'Passes'),
    svg('g', tiers.map((tier, i) => tier.map(pass => passBar(pass, x, axisPx + i * passPx)))),
    nations().map(nation => nationRow(nation, view, x, rowsTop + nation * rowPx)),
    svg('g', view.blackouts.map(({ start, end }) => {
      const [left, right] = [x(seconds(start)), x(end ? seconds(end) : view.toS)];
      return right > left && svg('rect.blackout', { x: left, y: rowsTop, width: right - left, height: heightPx - rowsTop - 6 });
    })),
    svg('path.now', { d: `M0 ${axisPx - 4}V${heightPx}`, transform: `translate(${x(now())})` }));
}

// stack puts each pass in the first tier that has room for it and its name.
function stack(passes, { fromS, toS }, widthPx) {
  const nameS = 80 * (toS - fromS) / widthPx, tiers = [];
  for (const pass of passes) {
    const fits = tier => Math.max(seconds(tier.at(-1).end), Math.max(fromS, seconds(tier.at(-1).start)) + nameS) < seconds(pass.cutoff);
    (tiers.find(fits) ?? tiers[tiers.push([]) - 1]).push(pass);
  }
  return tiers;
}

function passBar(pass, x, top) {
  const [cutoff, start, end] = [pass.cutoff, pass.start, pass.end].map(text => x(seconds(text)));
  return svg('g.pass', { style: tint(pass.nation), class: !pass.reachable && 'lost' },
    svg('title', `${stationName(pass.station)}: cutoff ${time(pass.cutoff)}, contact ${time(pass.start)} to ${time(pass.end)}${pass.reachable ? '' : '; out of reach'}`),
    svg('path', { d: `M${cutoff} ${top + 3}v8m0 -4H${start}` }), svg('rect', { x: start, y: top, width: end - start, height: passPx - 3, rx: 2 }),
    svg('text', { x: start + 4, y: top + 11 }, stationName(pass.station)));
}

function nationRow(nation, { fromS, toS, hours, claims, lacking }, x, top) {
  const holdings = hours.flatMap(hour => hour.nations.filter(holding => holding.nation === nation));
  const box = (start, lengthS, inset, leastPx) => {
    const startS = seconds(start);
    if (startS + lengthS <= fromS || startS >= toS) return '';
    return `M${x(startS)} ${top + inset}h${Math.max(leastPx, x(startS + lengthS) - x(startS)).toFixed(1)}v${rowPx - 2 * inset}H${x(startS)}z`;
  };
  const runs = moved => holdings.flatMap(holding => holding.runs).filter(run => run.epoch > 0 === moved).map(run => box(run.start, run.length_s, 3, 0.5)).join('');
  const isFrozen = holdings.some(holding => holding.frozen);
  const warning = [isFrozen && 'frozen', lacking.get(nation)].filter(Boolean).join(', ');
  return svg('g.holder', { style: tint(nation), class: isFrozen && 'frozen' },
    svg('rect.band', { x: x(fromS), y: top + 3, width: x(toS) - x(fromS), height: rowPx - 6 }),
    svg('text', { x: 12, y: top + rowPx / 2 + (warning ? -2 : 4), class: nation === live.status.nation && 'us' }, nationName(nation)),
    warning && svg('text.wrong', { x: 12, y: top + rowPx / 2 + 11 }, warning),
    svg('path.dealt', { d: runs(false) }), svg('path.moved', { d: runs(true) }),
    claims.filter(claim => claim.nation === nation).map(claim => {
      const mark = svg('path', { class: claim.state === 'executed' ? 'ran' : mayHaveRun(claim) ? 'doubt' : 'claim', d: box(claim.start, claim.duration_s, 11, 2) },
        svg('title', `${claim.id ?? `${nationName(nation)}’s order ${count(claim.serial)}`}: ${spaced(claim.state)}${mayHaveRun(claim) ? ` (${spaced(claim.reason)}), and may have run` : ''}, ${time(claim.start)} for ${claim.duration_s} s`));
      // There may be hundreds. The keyboard reaches them on the page of orders.
      return claim.id ? svg('a', { href: address('orders', { satellite: claim.satellite, order: claim.id }), tabindex: -1 }, mark) : mark;
    }));
}

function budgetTable(hours) {
  const held = hours.flatMap(hour => hour.nations.map(holding => holding.held));
  const most = { energy_j: Math.max(1, ...held.map(a => a.energy_j)), storage_mb: Math.max(1, ...held.map(a => a.storage_mb)) };
  const gauge = ({ held, claimed, nation }, resource, write) => h('div.gauge',
    h('span', claimed[resource] ? write(claimed[resource]) : '0', h('span.dim', ` / ${write(held[resource])}`)),
    h('span', meter(claimed[resource], held[resource], { style: { ...tint(nation), width: `${(100 * held[resource] / most[resource]).toFixed(1)}%` } })));
  return table(['Nation', ...hours.map(({ hour }) => `${time(hour).slice(0, -3)} to ${stamp(seconds(hour) + 3600).slice(11, 16)}`)], nations().map(nation => {
    const holdings = hours.map(hour => hour.nations.find(holding => holding.nation === nation));
    return h('tr', h('td', nationTag(nation), holdings.some(holding => holding?.frozen) && badge('lost', 'frozen')),
      holdings.map(holding => holding ? h('td', { title: `${length(holding.claimed.seconds)} claimed of ${length(holding.held.seconds)}` },
        gauge(holding, 'energy_j', energy), gauge(holding, 'storage_mb', storage)) : h('td')));
  }), '');
}
