// Orders that have no answer yet. Each is sent until it has one, whichever page is open. Its id makes a repeat harmless.

import { get, pause, post, token } from './api.js';
import { h } from './dom.js';
import { live, now, seconds } from './live.js';
import { satelliteName, sentence, time } from './words.js';

const entries = new Set();
const recalled = 200; // answered orders

// The tab keeps the orders that it has sent, so that a reload neither drops one nor forgets that it was made.
const sent = () => JSON.parse(sessionStorage.getItem('sent')) ?? [];
const forget = id => sessionStorage.setItem('sent', JSON.stringify(sent().filter(({ body }) => body.id !== id)));

function note(body, answered) {
  const others = sent().filter((old, i, all) => old.body.id !== body.id && (!old.answered || i >= all.length - recalled));
  sessionStorage.setItem('sent', JSON.stringify([...others, { body, answered, by: live.me?.name }]));
}

// A pass that is under way starts later at each search, so its start says nothing.
const wish = request => JSON.stringify({ ...request, id: undefined, not_before: undefined });
const sighting = ({ satellite, target, not_after }) => `${satellite} ${target} ${not_after}`;

// send returns the order as it was saved. Without one it returns nothing, and describe says why until the next is sent.
// A request that is still on its way is joined. Another image of the same place in the same pass takes a confirmation.
export async function send(request) {
  for (const entry of entries) if (entry.over || entry.secret !== token.get()) entries.delete(entry);
  const pending = [...entries].find(({ body }) => wish(body) === wish(request));
  if (pending) return pending.answer;
  const earlier = sent().findLast(({ body }) => sighting(body) === sighting(request));
  if (earlier && !confirm(`This place was ordered in this pass already, as ${earlier.body.id}. Order a second image?`)) return { id: earlier.body.id };
  const id = `console-${Array.from(crypto.getRandomValues(new Uint8Array(6)), byte => byte.toString(16).padStart(2, '0')).join('')}`;
  return start({ id, ...request }, false);
}

// resume goes on with the orders that this token had on their way when the page was left.
export function resume() {
  const isUnderWay = id => [...entries].some(entry => entry.body.id === id && !entry.over);
  for (const { body, answered, by } of sent()) if (!answered && by === live.me.name && !isUnderWay(body.id)) start(body, true);
}

function start(body, inDoubt) {
  const entry = { body, inDoubt, secret: token.get(), trouble: null, over: false };
  entries.add(entry);
  note(body, false);
  return entry.answer = deliver(entry).then(order => {
    entry.over = true;
    if (order) entries.delete(entry);
    if (order && order.state !== 'refused') note(body, true);
    else if (order || token.get() === entry.secret) forget(body.id);
    return order;
  });
}

async function deliver(entry) {
  for (let { inDoubt } = entry; token.get() === entry.secret; await pause(1000)) {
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
