// A set of opportunities that are ordered all or not at all, such as a stereo pair. A dry run shows what they would get.

import { post } from './api.js';
import { h, show } from './dom.js';
import { orderLink } from './order.js';
import { newID } from './outbox.js';
import { badge, failure, satelliteName, sentence, time } from './words.js';

// openSet returns the function that adds a request to the set.
export function openSet(root, onOrdered) {
  // Once it has been sent, a set can only be sent again or cleared. Its ids make the repeat harmless.
  let orders = [], results = [], complaint, sent, busy;
  const decided = () => sent && results.length > 0;

  async function send(path) {
    [results, complaint, busy] = [[], null, true];
    sent ||= path === 'batches';
    draw();
    try {
      ({ results } = await post(path, { orders, all_or_nothing: true }));
    } catch (problem) {
      complaint = sent ? failure(problem) : sentence(problem.message);
    }
    busy = false;
    draw();
    onOrdered();
  }

  function clear() {
    [orders, results, complaint, sent] = [[], [], null, false];
    draw();
  }

  function line(request, i) {
    const order = results[i]?.order;
    return h('p', { 'data-key': request.id }, h('b', `${satelliteName(request.satellite)} at ${time(order?.window?.start ?? request.not_before)} `),
      order && [order.dry_run && 'would be ', badge(order.state), order.borrowed && badge('borrow', 'borrowed'), ' ', !order.dry_run && orderLink(order), ' ', order.advice]);
  }

  function draw() {
    const button = (name, onclick) => h('button', { 'data-key': name, disabled: busy, onclick }, name);
    show(root, orders.map(line), complaint && h('p.wrong', complaint), orders.length > 0 && h('p.actions',
      !sent && button('Dry run', () => send('dry-runs')),
      !decided() && button(sent ? 'Send again' : 'Order all or none', () => send('batches')),
      button('Clear', clear)));
  }

  return request => {
    if (decided()) clear();
    if (sent || busy) return;
    const replaced = orders.flatMap(order => order.replaces ?? []), replaces = request.replaces?.filter(id => !replaced.includes(id));
    [orders, results] = [[...orders, { ...request, id: newID(), replaces: replaces?.length ? replaces : undefined }], []];
    draw();
  };
}
