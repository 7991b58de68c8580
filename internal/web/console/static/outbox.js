// Orders that have no answer yet. Each is sent until it has one, whichever page is open. Its id makes a repeat harmless.

import { get, pause, post, token } from './api.js';
import { h } from './dom.js';
import { now, seconds } from './live.js';
import { satelliteName, sentence, time } from './words.js';

const entries = new Set();

// send returns the order as it was saved. Without one it returns nothing, and describe says why until the next is sent.
export async function send(request) {
  for (const entry of entries) if (entry.over) entries.delete(entry);
  const id = `console-${Array.from(crypto.getRandomValues(new Uint8Array(6)), byte => byte.toString(16).padStart(2, '0')).join('')}`;
  const entry = { body: { id, ...request }, secret: token.get(), trouble: null, over: false };
  entries.add(entry);
  const order = await deliver(entry);
  entry.over = true;
  if (order) entries.delete(entry);
  return order;
}

async function deliver(entry) {
  for (let inDoubt = false; token.get() === entry.secret; await pause(1000)) {
    try {
      return await post('orders', entry.body);
    } catch (problem) {
      const isNo = problem.final || problem.code === 'halted';
      inDoubt ||= !isNo && problem.status !== 429;
      entry.trouble = `${sentence(problem.message)} ${inDoubt ? 'The order may have been saved all the same.' : 'It was not saved.'}`;
      if (isNo && !inDoubt) return;
      if (problem.final) return lookFor(entry);
      entry.trouble += ' Trying again…';
    }
  }
}

// A no to a repeat doesn't show that an earlier attempt changed nothing: that may still be on its way, until the order's time has passed.
async function lookFor(entry) {
  for (; token.get() === entry.secret; await pause(1000)) {
    const hasPassed = now() > seconds(entry.body.not_after);
    try {
      return await get(`orders/${entry.body.id}`);
    } catch (problem) {
      if (problem.status !== 404 || !hasPassed) continue;
      entry.trouble = 'It was not saved, and its time has passed.';
      return;
    }
  }
}

export const describe = () => [...entries].filter(entry => entry.secret === token.get()).map(({ body, trouble }) =>
  h('p', { 'data-key': body.id, class: trouble && 'wrong', title: body.id }, h('b', `${satelliteName(body.satellite)} at ${time(body.not_before)}: `), trouble ?? 'Sending…'));
