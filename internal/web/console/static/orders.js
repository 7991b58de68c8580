// The nation's orders, newest first.

import { failures, get, poll, refusal } from './api.js';
import { openBulk } from './bulk.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { isStale, live, remember, tick } from './live.js';
import { endings, followOrder, stateOf } from './order.js';
import { badge, count, incompleteNote, energy, explain, noAnswer, place, satelliteLink, satelliteName, spaced, storage, time } from './words.js';

export const title = 'Orders';

const pageSize = 100;
const openStates = ['queued', 'held', 'accepted', 'sealed', 'on_board'];
const textFilters = { label: 'Label', note: 'Note', desk: 'Desk', box: 'Within' };

export const satelliteChoice = (chosen, ...first) => select({ name: 'satellite' }, [...first, ...live.satellites.map((_, i) => [i, satelliteName(i)])], chosen);

export function open(root, parameters, signal) {
  const states = [['', 'any'], [openStates.join(), 'not ended'], ...[...openStates, ...endings].map(state => [state, spaced(state)])];
  const filters = form('tools', ({ id }) => id.trim() && watch(id.trim()),
    field('State', select({ name: 'state' }, states, parameters.state)),
    field('Satellite', satelliteChoice(parameters.satellite, ['', 'any'])),
    Object.entries(textFilters).map(([name, label]) => field(label, h('input', { name, value: parameters[name], size: 8, placeholder: name === 'box' && 'W,S,E,N' }))),
    field('Id', h('input', { name: 'id', autocomplete: 'off', size: 10 })), h('button', 'Find'));
  const rows = h('div.scroll'), bulk = h('footer.bulk'), paging = h('div.tools.end'), detail = h('section.panel.order');
  root.append(panel('list', parameters.campaign ? `Orders of ${parameters.campaign}` : 'Orders', [rows, bulk], filters, paging), detail);

  let page = null, complaint, cursor = null, chosen = parameters.order;
  const filter = () => ({ ...Object.fromEntries(new FormData(filters)), id: null, campaign: parameters.campaign });
  openBulk(bulk, filter, openStates);
  const keep = () => remember('orders', { ...filter(), order: chosen });
  const turnTo = next => {
    [cursor, page, complaint] = [next, null, null];
    keep();
    draw();
    hurry();
  };

  const hurry = poll(signal, 2000, async () => {
    const wanted = () => ({ ...filter(), newest: true, limit: pageSize, cursor }), asked = wanted();
    const fresh = await get('orders', asked).catch(refusal);
    if (JSON.stringify(asked) === JSON.stringify(wanted())) [page, complaint] = fresh instanceof Error ? [null, explain(fresh)] : [fresh, null];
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
    show(paging, incompleteNote(page?.incomplete),
      cursor ? h('button', { 'data-key': 'newest', onclick: () => turnTo(null) }, 'Back to live') : freshness,
      h('button', { disabled: !page?.next, 'data-repeats': true, onclick: () => turnTo(page.next) }, 'Older'));
  }
  tick(signal, 500, drawPaging);

  function draw() {
    drawPaging();
    show(rows, complaint ? h('p.empty.wrong', complaint) : table(['#Serial', 'Order', 'State', 'Satellite', 'Window', '#Length', '#Energy', '#Storage', '#Lane', 'Why, or what for'],
      page?.items.map(row) ?? [], !page ? noAnswer : page.next ? 'None among the latest. There may be older ones.' : 'No order matches.'));
  }

  const row = order => h('tr', { 'data-key': order.id, class: order.id === chosen && 'chosen' },
    h('td.number.dim', count(order.serial)),
    h('td.id', h('button.link', { onclick: () => watch(order.id), title: order.id }, order.id)),
    h('td', stateOf(order)), h('td', satelliteLink(order.satellite)), h('td.time', order.window ? time(order.window.start) : '–'),
    h('td.number', `${order.duration_s} s`), h('td.number', energy(order.energy_j)), h('td.number', storage(order.storage_mb)), h('td.number', order.lane_number || '–'),
    h('td.rest', order.label && badge('label', order.label), order.reason ? spaced(order.reason) : order.note ?? (order.target && place(order.target))));

  filters.addEventListener('change', event => event.target.name === 'id' || turnTo(null));
  // In a crisis a page goes by in a second, so it stands still once someone is in it.
  rows.addEventListener('focusin', () => {
    cursor ??= page?.items[0]?.serial;
    draw();
  });
  watch(chosen);
}
