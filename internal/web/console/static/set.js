// A set of opportunities that are ordered all or not at all, such as a stereo pair. A dry run shows what they would get.

import { freshID, submit } from './api.js';
import { h, keep, show } from './dom.js';
import { orderLink } from './order.js';
import * as outbox from './outbox.js';
import { adviceOf, badge, explain, satelliteName, time } from './words.js';

// Its orders' ids serve only for a dry run, since the outbox names what it sends.
// openSet returns the function that adds a request to the set.
export function openSet(root, onOrdered) {
  let orders = history.state?.set ?? [], results = [], complaint, decided, busy;

  // work returns the answer, if there is one. The outbox says why there is none.
  async function act(work) {
    [results, complaint, busy] = [[], null, true];
    draw();
    try {
      results = (await work({ orders, all_or_nothing: true }))?.results ?? [];
    } catch (problem) {
      complaint = explain(problem);
    }
    [decided, busy] = [results.length > 0 && !results[0].order?.dry_run, false];
    draw();
    onOrdered();
  }

  function clear() {
    [orders, results, complaint, decided] = [[], [], null, false];
    draw();
  }

  function line(request, i) {
    const { order, problem } = results[i] ?? {};
    return h('p', { 'data-key': request.id }, h('b', `${satelliteName(request.satellite)} at ${time(order?.window?.start ?? request.not_before)} `),
      order && [order.dry_run && 'would be ', badge(order.state), order.borrowed && badge('borrow', 'borrowed'), ' ', !order.dry_run && orderLink(order), ' ', adviceOf(order)],
      problem && h('span.wrong', explain({ message: problem.detail })));
  }

  function draw() {
    if (root.isConnected) keep({ set: decided || busy ? [] : orders }); // for Back. Once it is sent, the outbox has it
    const button = (name, onclick) => h('button', { 'data-key': name, disabled: busy, onclick }, name);
    show(root, orders.map(line), complaint && h('p.wrong', complaint), orders.length > 0 && h('p.actions',
      !decided && button('Dry run', () => act(batch => submit('dry-runs', batch))),
      !decided && button('Order all or none', () => act(batch => outbox.send('batches', batch))),
      button('Clear', clear)));
  }

  draw();
  return request => {
    if (busy) return;
    if (decided) clear();
    const replaced = orders.flatMap(order => order.replaces ?? []), replaces = request.replaces?.filter(id => !replaced.includes(id));
    [orders, results] = [[...orders, { ...request, id: freshID('set'), replaces: replaces?.length ? replaces : undefined }], []];
    draw();
  };
}
