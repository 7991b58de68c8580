// The nation's orders, newest first.

import { download, get, poll, refusal } from './api.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { attempt, satelliteChoice } from './forms.js';
import { remember } from './live.js';
import { endings, followOrder, stateOf } from './order.js';
import { badge, count, energy, place, satelliteLink, sentence, spaced, storage, time } from './words.js';

export const title = 'Orders';

const pageSize = 100;
const openStates = ['queued', 'held', 'accepted', 'sealed', 'on_board'];

export function open(root, parameters, signal) {
  const states = [['', 'any'], [openStates.join(), 'not ended'], ...[...openStates, ...endings].map(state => [state, spaced(state)])];
  const text = (label, name, placeholder) => field(label, h('input', { name, placeholder, value: parameters[name], autocomplete: 'off' }));
  const filters = form('fields.search', find,
    field('Words of the note, or an id', h('input', { id: 'find', name: 'words', type: 'search', value: parameters.words, maxlength: 200, autocomplete: 'off' }), 'words'),
    field('State', select({ name: 'state' }, states, parameters.state)), field('Satellite', satelliteChoice(parameters.satellite, ['', 'any'])),
    text('Campaign', 'campaign'), text('Sent by', 'by', 'a token’s name'), text('Area', 'bbox', 'W, S, E, N'), h('button', 'Find'));
  const rows = h('div.scroll'), paging = h('div.tools'), complaint = h('p.outcome', { role: 'alert' }), detail = h('section.panel.order');
  const exporter = (kind, name) => h('button', { id: kind, onclick: async () => show(complaint, await attempt(() => download(`orders.${kind}`, filter()))) }, name);
  root.append(panel('list', 'Orders', [filters, complaint, rows], paging, h('div.tools.end', h('span.dim', 'Export'), exporter('csv', 'CSV'), exporter('geojson', 'GeoJSON'))), detail);

  let page = { items: [] }, cursor = null, chosen = parameters.order, wrong;
  const filter = () => Object.fromEntries([...new FormData(filters)].map(([name, value]) => [name, name === 'bbox' ? value.replaceAll(' ', '') : value.trim()]));
  let applied = filter(); // not what is half typed
  const keep = () => remember('orders', { ...applied, order: chosen });
  const turnTo = next => {
    [cursor, applied] = [next, filter()];
    keep();
    hurry();
  };

  const hurry = poll(signal, 2000, async () => {
    const [askedFrom, askedFor] = [cursor, applied];
    const fresh = await get('orders', { ...applied, newest: true, limit: pageSize, cursor }).catch(refusal);
    if (askedFrom === cursor && askedFor === applied) [page, wrong] = fresh instanceof Error ? [{ items: [] }, sentence(fresh.message)] : [fresh];
    draw();
  });
  const watch = followOrder(detail, signal, order => {
    if (chosen === order?.id) return;
    chosen = order?.id;
    keep();
    draw();
    detail.scrollIntoView({ block: 'nearest' }); // on a phone it lies above the list
  });

  // A search looks through only so many orders, but an id is found however old it is.
  function find({ words }) {
    turnTo(null);
    if (/^\S+$/.test(words.trim())) get(`orders/${encodeURIComponent(words.trim())}`).then(order => signal.aborted || watch(order.id), () => {});
  }

  function draw() {
    show(paging, cursor ? h('button', { 'data-key': 'newest', onclick: () => turnTo(null) }, 'Back to live') : badge('executed', 'live'),
      h('button', { disabled: !page.next, onclick: () => turnTo(page.next) }, 'Older'));
    show(rows, table(['#Serial', 'Order', 'State', 'Satellite', 'Window', '#Length', '#Energy', '#Storage', '#Lane', 'Sent by', 'Why, or what for'],
      page.items.map(row), wrong ?? (page.next ? 'None among these. There may be older ones.' : 'No order matches.')));
  }

  const row = order => h('tr', { 'data-key': order.id, class: order.id === chosen && 'chosen' },
    h('td.number.dim', count(order.serial)),
    h('td.id', h('button.link', { onclick: () => watch(order.id), title: order.id }, order.id)),
    h('td', stateOf(order)), h('td', satelliteLink(order.satellite)), h('td.time', order.window ? time(order.window.start) : '–'),
    h('td.number', `${order.duration_s} s`), h('td.number', energy(order.energy_j)), h('td.number', storage(order.storage_mb)), h('td.number', order.lane_number || '–'),
    h('td.dim', order.by),
    h('td.rest', order.reason ? spaced(order.reason) : order.note ?? (order.target && place(order.target))));

  filters.addEventListener('change', () => turnTo(null));
  // In a crisis a page goes by in a second, so it stands still once someone is in it.
  rows.addEventListener('focusin', () => {
    cursor ??= page.items[0]?.serial;
    draw();
  });
  watch(chosen);
}
