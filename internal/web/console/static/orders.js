// The nation's orders, newest first.

import { get, poll } from './api.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { live, remember } from './live.js';
import { endings, followOrder, stateOf } from './order.js';
import { badge, count, energy, place, satelliteLink, satelliteName, spaced, storage, time } from './words.js';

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

  let page = { items: [] }, cursor = null, chosen = parameters.order;
  const filter = () => ({ state: filters.elements.state.value, satellite: filters.elements.satellite.value });
  const keep = () => remember('orders', { ...filter(), order: chosen });
  const turnTo = next => {
    cursor = next;
    keep();
    hurry();
  };

  const hurry = poll(signal, 2000, async () => {
    const asked = cursor;
    const fresh = await get('orders', { ...filter(), newest: true, limit: pageSize, cursor });
    if (asked === cursor) page = fresh;
    draw();
  });
  const watch = followOrder(detail, signal, order => {
    if (chosen === order?.id) return;
    chosen = order?.id;
    keep();
    draw();
  });

  function draw() {
    show(paging, cursor ? h('button', { 'data-key': 'newest', onclick: () => turnTo(null) }, 'Back to live') : badge('executed', 'live'),
      h('button', { disabled: !page.next, 'data-repeats': true, onclick: () => turnTo(page.next) }, 'Older'));
    show(rows, table(['#Serial', 'Order', 'State', 'Satellite', 'Window', '#Length', '#Energy', '#Storage', '#Lane', 'Why, or what for'],
      page.items.map(row), page.next ? 'None among the latest. There may be older ones.' : 'No order matches.'));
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
    cursor ??= page.items[0]?.serial;
    draw();
  });
  watch(chosen);
}
