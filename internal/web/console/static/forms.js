// Forms that change something, and say what came of it.

import { Problem } from './api.js';
import { field, form, h, select, show } from './dom.js';
import { live } from './live.js';
import { satelliteName, sentence } from './words.js';

// action is a form that sends one request at a time. Given its values, work returns what to say of the success.
export function action(name, work, ...parts) {
  const outcome = h('p.outcome', { role: 'status' });
  let busy = false;
  return form(`fields.${name}`, async values => {
    if (busy) return;
    busy = true;
    show(outcome, h('span.dim', 'Sending…'));
    show(outcome, await attempt(() => work(values)));
    busy = false;
  }, parts, outcome);
}

// attempt returns what work does, or the node's complaint.
export async function attempt(work) {
  try {
    return await work();
  } catch (problem) {
    if (!(problem instanceof Problem)) throw problem;
    return h('span.wrong', sentence(problem.message), !problem.final && ' It may have taken effect all the same.');
  }
}

export const satelliteChoice = (chosen, ...first) => select({ name: 'satellite' }, [...first, ...live.satellites.map((_, i) => [i, satelliteName(i)])], chosen);

// The input has no zone of its own, so it is read as mission time, which is UTC.
export const timeField = (label, name, attributes) => field(label, h('input', { name, type: 'datetime-local', ...attributes }), 'double');
export const timeOf = value => value ? `${value}:00Z` : undefined;
