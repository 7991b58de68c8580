// The nation's orders, newest first.

import { failures, get, poll } from './api.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { isStale, live, remember, tick } from './live.js';
import { endings, followOrder, stateOf } from './order.js';
import { badge, count, doubt, energy, noAnswer, place, satelliteLink, satelliteName, spaced, storage, time } from './words.js';

export const title = 'Orders';

const pageSize = 100;
const openStates = ['queued', 'held', 'accepted', 'sealed', 'on_board'];

export const satelliteChoice = (chosen, ...first) => select({ name: 'satellite' }, [...first, ...live.satellites.map((_, i) => [i, satelliteName(i)])], chosen);

export function open(root, parameters, signal) {
  const states = [['', 'any'], [openStates.join(), 'not ended'], ...[...openStates, ...endings].map(state => [state, spaced(state)])];
  const filters = form('tools', ({ id }) => id.trim() && watch(id.trim()),
    field('State', select({ name: 'state' }, states, parameters.state)),
    field('Satellite', satelliteChoice(parameters.satellite, ['', 'any'])),
    field('Id', h('input', { name: 'id', autocomplete: 'off', size: 18 })), h('button', 'Find'));
  const rows = h('div.scroll'), paging = h('div.tools.end'), detail = h('section.panel.order');
  root.append(panel('list', 'Orders', rows, filters, paging), detail);

  let page = null, cursor = null, chosen = parameters.order;
  const filter = () => ({ state: filters.elements.state.value, satellite: filters.elements.satellite.value });
  const keep = () => remember('orders', { ...filter(), order: chosen });
  const turnTo = next => {
    [cursor, page] = [next, null];
    keep();
    draw();
    hurry();
  };

  const hurry = poll(signal, 2000, async () => {
    const wanted = () => ({ ...filter(), newest: true, limit: pageSize, cursor }), asked = wanted();
    const fresh = await get('orders', asked);
    if (JSON.stringify(asked) === JSON.stringify(wanted())) page = fresh;
    draw();
  });
  const watch = followOrder(detail, signal, order => {
    if (chosen === order?.id) return;
    chosen = order?.id;
    keep();
    draw();
  });

  function drawPaging() {
    const freshness = isStale() || failures.size ? badge('doubt', 'not live') : badge('executed', 'live');
    show(paging, doubt(page?.incomplete),
      cursor ? h('button', { 'data-key': 'newest', onclick: () => turnTo(null) }, 'Back to live') : freshness,
      h('button', { disabled: !page?.next, 'data-repeats': true, onclick: () => turnTo(page.next) }, 'Older'));
  }
  tick(signal, 500, drawPaging);

  function draw() {
    drawPaging();
    show(rows, table(['#Serial', 'Order', 'State', 'Satellite', 'Window', '#Length', '#Energy', '#Storage', '#Lane', 'Why, or what for'],
      page?.items.map(row) ?? [], !page ? noAnswer : page.next ? 'None among the latest. There may be older ones.' : 'No order matches.'));
  }

  const row = order => h('tr', { 'data-key': order.id, class: order.id === chosen && 'chosen' },
    h('td.number.dim', count(order.serial)),
    h('td.id', h('button.link', { onclick: () => watch(order.id), title: order.id }, order.id)),
    h('td', stateOf(order)), h('td', satelliteLink(order.satellite)), h('td.time', order.window ? time(order.window.start) : '–'),
    h('td.number', `${order.duration_s} s`), h('td.number', energy(order.energy_j)), h('td.number', storage(order.storage_mb)), h('td.number', order.lane_number || '–'),
    h('td.rest', order.reason ? spaced(order.reason) : order.note ?? (order.target && place(order.target))));

  filters.addEventListener('change', event => event.target.name === 'id' || turnTo(null));
  // In a crisis a page goes by in a second, so it stands still once someone is in it.
  rows.addEventListener('focusin', () => {
    cursor ??= page?.items[0]?.serial;
    draw();
  });
  watch(chosen);
}
