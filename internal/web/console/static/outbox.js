// Orders, sets and campaigns that have no answer yet. Each is sent until it has one, whichever page is open. Its ids make a repeat harmless.

import { get, pause, submit, token } from './api.js';
import { h } from './dom.js';
import { address, live, now, seconds } from './live.js';
import { nameCampaign, nameOrders } from './repeats.js';
import { badge, explain, satelliteName, spaced, time, together } from './words.js';

const entries = new Set();
const outcomes = []; // of those that had to wait, until each is dismissed
const waitedAfterMs = 2000;

// For each path: what it saves, and how to read that back as its answer.
const kinds = {
  orders: { noun: 'order', find: ({ id }) => get(`orders/${id}`) },
  batches: { noun: 'set', find: async ({ orders }) => ({ results: await Promise.all(orders.map(async ({ id }) => ({ order: await get(`orders/${id}`) }))) }) },
  campaigns: { noun: 'campaign', find: ({ id }) => get(`campaigns/${encodeURIComponent(id)}`) },
};
const partsOf = body => body.orders ?? [body];
const idOf = body => partsOf(body)[0].id;

// The tab keeps what has no answer, so that a reload drops none.
const sent = () => JSON.parse(sessionStorage.getItem('sent')) ?? [];
const isOther = (old, { body }) => JSON.stringify(old.body) !== JSON.stringify(body);
const forget = entry => sessionStorage.setItem('sent', JSON.stringify(sent().filter(old => isOther(old, entry))));

const note = entry => sessionStorage.setItem('sent', JSON.stringify([...sent().filter(old => isOther(old, entry)), { path: entry.path, body: entry.body, by: live.me?.name }]));

// A pass that is under way starts later at each search, so its start says nothing.
const wish = body => JSON.stringify(partsOf(body).map(request => ({ ...request, id: undefined, not_before: request.geometry && request.not_before })));

// send gives a request its ids. It returns the answer, once what it asks for is saved. Otherwise it returns nothing, and describe says why until the next is sent.
// A request that is still on its way is joined. Another image of the same place in the same pass, or another campaign for the same area,
// takes a confirmation. Without that, send returns only the id of the earlier one.
export async function send(path, body) {
  for (const entry of entries) if (entry.over || entry.secret !== token.get()) entries.delete(entry);
  const pending = () => [...entries].find(entry => entry.path === path && !entry.over && wish(entry.body) === wish(body));
  if (pending()) return pending().answer;
  const { named, earlier } = await (body.geometry ? nameCampaign(body) : nameOrders(partsOf(body)));
  if (pending()) return pending().answer;
  const question = earlier && (earlier.geometry ? `This area was ordered already, as ${earlier.id}. Start a second campaign?`
    : `This place was ordered in this pass already, as ${earlier.id}. Order a second image?`);
  return earlier && !confirm(question) ? { id: earlier.id } : start(path, body.orders ? { ...body, orders: named } : named[0], false);
}

// resume goes on with what this token had on its way when the page was left.
export function resume() {
  const isUnderWay = old => [...entries].some(entry => !isOther(old, entry) && !entry.over);
  for (const old of sent()) if (!old.answered && old.by === live.me.name && !isUnderWay(old)) start(old.path ?? 'orders', old.body, true);
}

function start(path, body, inDoubt) {
  const entry = { path, body, inDoubt, secret: token.get(), trouble: null, over: false };
  const beganMs = performance.now();
  entries.add(entry);
  note(entry);
  return entry.answer = deliver(entry).then(answer => {
    Object.assign(entry, { over: true, outcome: answer });
    if (answer) entries.delete(entry);
    if (answer && (inDoubt || entry.trouble || performance.now() - beganMs > waitedAfterMs)) outcomes.push(entry);
    if (answer || token.get() === entry.secret) forget(entry);
    return answer;
  });
}

async function deliver(entry) {
  for (let { inDoubt } = entry; token.get() === entry.secret; await pause(1000)) {
    try {
      return await submit(entry.path, entry.body);
    } catch (problem) {
      const isNo = problem.final || problem.code === 'halted';
      // If something else has its id, no attempt can have been saved.
      inDoubt = problem.code !== 'id_reused' && (inDoubt || !isNo && problem.status !== 429);
      entry.trouble = `${explain(problem)} ${inDoubt ? `The ${kinds[entry.path].noun} may have been saved all the same.` : 'It was not saved.'}`;
      if (isNo && !inDoubt) return;
      if (problem.final) return lookFor(entry);
      entry.trouble += ' Trying again…';
    }
  }
}

// A no to a repeat doesn't show that an earlier attempt changed nothing: that may still be on its way, until its time has passed.
async function lookFor(entry) {
  for (; token.get() === entry.secret; await pause(1000)) {
    const hasPassed = partsOf(entry.body).every(({ not_after }) => now() > seconds(not_after));
    try {
      return await kinds[entry.path].find(entry.body);
    } catch (problem) {
      if (problem.status !== 404 || !hasPassed) continue;
      entry.trouble = 'It was not saved, and its time has passed.';
      return;
    }
  }
}

const nameOf = body => body.geometry ? `Campaign ${body.id}`
  : together(partsOf(body).map(({ id, satellite, not_before, replaces }) =>
    satellite != null && not_before ? `${satelliteName(satellite)} at ${time(not_before)}` : replaces ? `The change of ${replaces[0]}` : `Order ${id}`));

export const describe = () => [...entries].filter(entry => entry.secret === token.get()).map(({ body, trouble }) =>
  h('p', { 'data-key': idOf(body), class: trouble && 'wrong', title: idOf(body) }, h('b', `${nameOf(body)}: `), trouble ?? 'Sending…'));

// describeOutcomes is for every page, since whoever sent an order that had to wait may have turned to another.
export const describeOutcomes = () => outcomes.filter(entry => entry.secret === token.get()).map(entry => {
  const { path, body, outcome } = entry;
  const link = id => h('a', { href: path === 'campaigns' ? address('campaigns', { campaign: id }) : address('orders', { order: id }) }, id);
  const words = ({ id, state, reason, window }) => [' ', badge(state), link(id), window ? `, for ${time(window.start)}` : reason && `: ${spaced(reason)}`];
  return h('p', { 'data-key': idOf(body) }, h('span', h('b', `${nameOf(body)} has its answer:`), (outcome.results?.flatMap(({ order }) => order ?? []) ?? [outcome]).map(words)),
    h('button', { 'aria-label': 'Dismiss', onclick: () => outcomes.includes(entry) && outcomes.splice(outcomes.indexOf(entry), 1) }, '×'));
});
