// The tasking desk: from a place to its opportunities, to an order and its receipt.

import { freshID, insist, list, poll, refusal } from './api.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { imagingOf, imagingOptions, priorityChoice } from './imaging.js';
import { address, live, mayTask, now, remember, stamp } from './live.js';
import { finder } from './map/finder.js';
import { tidy } from './map/sphere.js';
import { followOrder } from './order.js';
import { badge, degrees, place, satelliteName, sentence, spaced, time } from './words.js';

const searchS = 24 * 3600;
const soonestS = 300; // nothing sooner leaves time for a cutoff and a pass
const readingS = 10; // of wall time, to choose a row
const availabilities = { own: 'our quota', borrow: 'would borrow', none: 'can’t be had' };
const lacks = { no_time: 'no seconds', no_pass: 'no pass in time', behind_lane: 'behind the lane', not_visible: 'too brief' };

// openDesk returns the function that picks a place. It has map mark the place, go to it, and follow a satellite.
export function openDesk(root, parameters, signal, map) {
  const request = form('request', () => search(), finder(point => {
    pick(point);
    map.goTo(point);
  }), imagingOptions(
    field('List by', select({ name: 'prefer' }, [['', 'time'], ['best_angle', 'angle']])),
    field('Acknowledge', select({ name: 'acknowledge' }, [['in_turn', 'in turn'], ['now', 'now']])),
    field('If short', select({ name: 'if_short' }, [['refuse', 'refuse'], ['queue', 'queue']])),
    field('Priority, if queued', priorityChoice()),
    field('Note', h('input', { name: 'note', maxlength: 128, autocomplete: 'off' }), 'double')));
  const found = h('div.scroll', { id: 'opportunities' }), where = h('span.readout'), more = h('p.more'), detail = h('section.panel.order', { hidden: true });
  root.append(panel('desk', 'Task a place', request), panel('found', 'Opportunities', [found, more], where), detail);
  if (mayTask()) found.tabIndex = -1; // its buttons take the focus

  let target, from, id = parameters.order, sending = false;
  const inputs = request.elements;
  const keep = () => remember('map', { lon: target?.[0], lat: target?.[1], order: id });
  const watch = followOrder(detail, signal, order => {
    id = order?.id;
    map.follow(order?.satellite);
    keep();
  });

  const search = poll(signal, 3000, async () => {
    const asked = target;
    if (!asked || !request.checkValidity()) return;
    // Rows must not slide from under a hand that is about to order.
    if (!from || !found.matches(':hover, :focus-within')) from = now() + soonestS + readingS * live.status.speed;
    const answer = await list('opportunities', {
      lon: asked[0], lat: asked[1], from: stamp(from), to: stamp(from + searchS), limit: 40, prefer: inputs.prefer.value, ...imagingOf(request),
    }).catch(refusal);
    if (asked !== target) return;
    if (answer instanceof Error) return show(found, h('p.empty.wrong', sentence(answer.message)));
    const isFirst = !found.querySelector('table'), best = answer.find(o => o.availability === 'own') ?? answer.find(o => o.availability === 'borrow') ?? answer[0];
    show(found, table(['Starts', 'Satellite', '#Sun', '#Angle', 'Availability', '~Order'], answer.map(o => row(o, asked, o === best)),
      'No imager can take such an image in the next 24 hours. In the dark, only radar can.'));
    // The soonest are often out of reach. Start just above the first that isn't.
    if (isFirst) found.scrollTop = found.querySelector('tr.own, tr.borrow')?.offsetTop - 62 || 0;
  });

  // The table is one stop for Tab, on the first that is ours to take. The arrow keys reach the rest.
  function row(o, target, isStop) {
    const verb = o.availability === 'none' ? 'Try' : 'Order';
    const availability = o.availability === 'none' && o.reason ? lacks[o.reason] ?? spaced(o.reason) : availabilities[o.availability];
    return h('tr', { 'data-key': `${o.satellite} ${o.end}`, class: o.availability },
      h('td.time', { title: o.start }, o.start.slice(11, 19)), h('td', satelliteName(o.satellite), h('small', o.sensor)),
      h('td.number', degrees(o.view?.sun_elevation_deg)), h('td.number', degrees(o.view?.off_nadir_deg)), h('td', badge(o.availability, availability)),
      h('td.number', mayTask() && h('button', {
        onclick: () => order(o, target), tabindex: isStop ? 0 : -1, 'aria-label': `${verb} ${satelliteName(o.satellite)} at ${time(o.start)}, ${availability}`,
      }, verb)));
  }

  // The satellite and the range together allow this opportunity and no other.
  async function order(o, target) {
    if (sending || !request.reportValidity()) return;
    sending = true;
    const body = {
      id: freshID('console'), target, satellite: o.satellite, not_before: o.start, not_after: o.end, prefer: 'best_angle', ...imagingOf(request),
      acknowledge: inputs.acknowledge.value, if_short: inputs.if_short.value, priority: +inputs.priority.value, note: inputs.note.value,
    };
    try {
      await insist('orders', body);
      watch(body.id);
    } catch (problem) {
      if (problem.final) watch(null, sentence(problem.message));
      else watch(body.id, `${sentence(problem.message)} The order may have been saved all the same; it will show here if so.`);
    }
    detail.scrollIntoView({ block: 'nearest' });
    sending = false;
    search();
  }

  function pick(point) {
    target = tidy(point);
    from = null;
    map.mark(target);
    show(where, place(target));
    show(found, h('p.empty', 'Searching…'));
    offerCampaign();
    keep();
    search();
  }

  function offerCampaign() {
    show(more, mayTask() && [h('a', { href: address('campaigns', { draw: 1 }) }, 'Order an area'),
      target && h('a', { href: address('campaigns', { lon: target[0], lat: target[1] }) }, 'Order this place again and again')]);
  }

  request.addEventListener('change', search);
  show(found, h('p.empty', 'Click the map, or find a place above, to see when it can be imaged and on whose quota.'));
  offerCampaign();
  if (Math.abs(parameters.lon) <= 180 && Math.abs(parameters.lat) <= 90) pick([+parameters.lon, +parameters.lat]);
  watch(id);
  return pick;
}
