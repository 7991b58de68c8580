// The tasking desk: from a place to its opportunities, to an order and its receipt.

import { first, list, poll } from './api.js';
import { field, form, h, keepForm, numberField, panel, select, show, table, timeField, timeOf } from './dom.js';
import { borrowingOf, imagingOf, imagingOptions, priorityField } from './imaging.js';
import { address, mayTask, now, remember, seconds, stamp, tick } from './live.js';
import { finder } from './map/finder.js';
import { followOrder } from './order.js';
import * as outbox from './outbox.js';
import { openSet } from './set.js';
import { badge, degrees, explain, place, satelliteLink, spaced, time } from './words.js';

const pageRows = 40;
const yearS = 366 * 86400; // the node stops at its horizon
const soonestS = 300; // nothing sooner leaves time for a cutoff and a pass
const availabilities = { own: 'our quota', borrow: 'would borrow', none: 'can’t be had' };
const lacks = {
  no_time: 'no seconds', no_energy: 'no energy', no_storage: 'no storage', no_pass: 'no pass in time',
  behind_lane: 'behind the lane', lane_full: 'lane is full', no_key: 'no key', not_visible: 'too brief', revoked: 'revoked', uncleared: 'not cleared',
};

const lanes = {
  '': 'Our orders on a satellite run in sequence, as a lane. “Now”, the usual policy, closes it until this window. “In turn” leaves it open.',
  now: 'It takes the next place in our lane, so later routine orders on its satellite must run after it. For a far window, choose in turn.',
  in_turn: 'It keeps its window, and joins our lane only when its turn comes. Later orders can still run before it.',
  urgent: 'It may go ahead of our other orders on its satellite. They keep their windows.',
};

// openDesk returns the function that picks a place. It has map mark the place, go to it, and follow a satellite.
export function openDesk(root, parameters, signal, map) {
  const coordinate = (label, name, most) => numberField(label, name, { required: true, value: parameters[name], min: -most, max: most, step: 'any' });
  const lane = h('p.dim.lane');
  const heir = field('Its blank note, label and limits', select({ name: 'inherit' }, [['yes', 'are those of the first that it replaces'], ['no', 'stay blank: it only takes their quota']]));
  const request = form('request', values => pick([+values.lon, +values.lat]), finder(goTo),
    h('div.fields',
      coordinate('Latitude', 'lat', 90), coordinate('Longitude', 'lon', 180), field('Note', h('input', { name: 'note', maxlength: 128, autocomplete: 'off' }))),
    h('div.fields.halves', timeField('From, UTC (blank: now)', 'not_before'), timeField('Until (blank: any time)', 'not_after')),
    h('div.fields', field('Acknowledge', select({ name: 'acknowledge' }, [['', 'by policy'], ['now', 'now'], ['in_turn', 'in turn']])),
      priorityField(),
      field('Replaces', h('input', { name: 'replaces', placeholder: 'orders’ ids', autocomplete: 'off' }))), heir, lane,
    imagingOptions(field('If short', select({ name: 'if_short' }, [['refuse', 'refuse'], ['queue', 'queue']])), field('Label', h('input', { name: 'label', maxlength: 64 }))), h('button', 'Search'));
  keepForm(request);
  const found = h('div.scroll', { id: 'opportunities' }), where = h('span.readout'), detail = h('section.panel.order', { hidden: true });
  const unanswered = h('div.outbox', { role: 'status' });
  const set = h('div.outbox.set', { role: 'status' }), addToSet = openSet(set, () => search());
  tick(signal, 100, () => show(unanswered, outbox.describe()));
  root.append(panel('desk', 'Task a place', [request, unanswered, set]), detail, panel('found', 'Opportunities', found, where));

  let chosen, from, searchedFor, id = parameters.order, rows = pageRows;
  const inputs = request.elements;
  const needs = () => ({ ...imagingOf(request), priority: inputs.priority.value || undefined });
  // Each row offers what it was found for, so none may outlast a change of this.
  const question = () => JSON.stringify([chosen, inputs.not_before.value, inputs.not_after.value, needs(), request.checkValidity()]);
  const keep = () => remember('map', { lon: chosen?.[0], lat: chosen?.[1], order: id });
  const watch = followOrder(detail, signal, order => {
    id = order?.id;
    map.follow(order?.satellite);
    keep();
  });

  const search = poll(signal, 3000, async () => {
    const before = question();
    try {
      await find(() => before === question());
    } catch (problem) {
      if (before === question()) show(found, h('p.wrong', { role: 'alert' }, explain(problem)));
      if (!problem.final) throw problem;
    }
  });

  async function find(isWanted) {
    const target = chosen, notBefore = timeOf(inputs.not_before), notAfter = timeOf(inputs.not_after);
    if (!target || !request.checkValidity()) return;
    // Rows must not slide from under a hand that is about to order.
    if (!from || !found.matches(':hover, :focus-within')) from = now() + soonestS;
    const startS = Math.max(from, seconds(notBefore) || 0), endS = seconds(notAfter) || startS + yearS;
    if (endS <= startS) return show(found, h('p.empty.wrong', `Give an end after ${time(stamp(startS))}.`));
    const wanted = { lon: target[0], lat: target[1], from: stamp(startS), to: stamp(endS), ...needs() };
    const asked = { rows, words: notBefore || notAfter ? 'in those times, as far as orders reach' : 'as far as orders reach' };
    const opportunities = await first('opportunities', { ...wanted, limit: asked.rows + 1 });
    const briefer = opportunities.length || wanted.duration_s === 1 ? [] : await list('opportunities', { ...wanted, duration_s: 1, limit: 1000 });
    if (!isWanted()) return;
    const isFirst = !found.querySelector('table'), hasMore = opportunities.length > asked.rows;
    const longestS = briefer.reduce((most, o) => Math.max(most, seconds(o.end) - seconds(o.start)), 0);
    const none = longestS ? `Imagers see this place for at most ${longestS} s at a time ${asked.words}. Ask for fewer seconds.`
      : `No imager sees this place ${asked.words}.${wanted.sensor === 'optical' ? ' An optical one needs the sun, and radar doesn’t.' : ''}`;
    show(found, table(['Starts', 'Satellite', '#Best angle', 'Availability', '', ''], opportunities.slice(0, asked.rows).map(o => row(o, target)), none),
      h('p.empty.more', hasMore ? `These are the first ${asked.rows}. ` : opportunities.length > 0 && `There are no more ${asked.words}. `,
        hasMore && h('button', { onclick: lookFurther }, 'Look further'),
        mayTask() && h('a', { href: address('campaigns', { lon: target[0], lat: target[1] }) }, 'Order it further ahead, or again and again')));
    // The soonest are often out of reach. Start just above the first that isn't.
    if (isFirst) found.querySelector('tr.own, tr.borrow')?.previousElementSibling?.scrollIntoView({ container: 'nearest' });
  }

  function lookFurther() {
    rows += pageRows;
    search();
  }

  function row(o, target) {
    if (o.silent) o = { ...o, availability: 'none', reason: 'silent' };
    const lack = lacks[o.reason] ?? spaced(o.reason ?? '');
    return h('tr', { 'data-key': `${o.satellite} ${o.end}`, class: o.availability },
      h('td.time', time(o.start)), h('td', satelliteLink(o.satellite), o.sensor && h('small', o.sensor)),
      h('td.number', { title: `Off nadir at ${time(o.best)}` }, degrees(o.view.off_nadir_deg), h('small', `sun ${Math.round(o.view.sun_elevation_deg)}°`)),
      h('td', badge(o.availability, o.availability === 'none' && lack ? lack : availabilities[o.availability])),
      h('td.number', mayTask() && h('button', {
        onclick: () => order(o, target), 'aria-label': `Order at ${time(o.start)}, ${availabilities[o.availability]}`,
      }, o.availability === 'none' ? 'Try' : 'Order')),
      h('td.add', mayTask() && h('button', {
        onclick: () => add(o, target),
        title: 'Add to a set, for a dry run or to order all or none', 'aria-label': `Add ${time(o.start)} to the set`,
      }, '+')));
  }

  function replacing() {
    const replaces = inputs.replaces.value.match(/[^\s,]+/g);
    return replaces && { replaces, inherit: inputs.inherit.value === 'yes', priority: inputs.priority.value || 'routine' };
  }
  const showHeir = () => { heir.style.display = replacing() ? '' : 'none'; };
  request.addEventListener('input', showHeir);
  showHeir();

  const requestFor = (o, target) => ({
    satellite: o.satellite, target, not_before: o.start, not_after: o.end, ...needs(), ...replacing(),
    acknowledge: inputs.acknowledge.value || undefined, if_short: inputs.if_short.value, note: inputs.note.value, label: inputs.label.value, ...borrowingOf(request),
  });

  function add(o, target) {
    if (!request.reportValidity()) return;
    watch(null);
    addToSet(requestFor(o, target));
  }

  async function order(o, target) {
    if (!request.reportValidity()) return;
    watch(null);
    const answer = await outbox.send('orders', requestFor(o, target));
    if (answer?.window) inputs.replaces.value = '';
    request.dispatchEvent(new Event('input'));
    if (answer) watch(answer.id);
    search();
  }

  function goTo(point) {
    pick(point);
    map.goTo(point);
  }

  function pick(point) {
    chosen = point;
    map.mark(chosen);
    [inputs.lon.value, inputs.lat.value] = chosen;
    request.dispatchEvent(new Event('input'));
    [from, rows] = [null, pageRows];
    show(where, place(chosen));
    keep();
    searchAnew();
  }

  function searchAnew() {
    const wrong = request.querySelector(':invalid');
    searchedFor = question();
    show(found, wrong ? h('p.wrong', `${wrong.closest('label').textContent}: ${wrong.validationMessage}`) : h('p.empty', 'Searching…'));
    search();
  }

  request.addEventListener('change', () => {
    show(lane, lanes[inputs.priority.value || inputs.acknowledge.value]);
    const typed = [+inputs.lon.value, +inputs.lat.value];
    if (request.checkValidity() && `${typed}` !== `${chosen}`) pick(typed);
    else if (chosen && question() !== searchedFor) searchAnew();
  });
  show(found, h('p.empty', 'Click the map, or give a place above, to see when it can be imaged and on whose quota.'));
  show(lane, lanes[inputs.priority.value || inputs.acknowledge.value]);
  if (request.checkValidity()) pick([+inputs.lon.value, +inputs.lat.value]);
  watch(id);
  return pick;
}
