// Where an order's wait went.

import { h } from './dom.js';
import { nationName, plural, spaced } from './words.js';

const ms = us => `${(us / 1000).toFixed(us < 1000 ? 2 : 1)} ms`;

const name = ({ phase, step, lender, asks }) => [
  phase, lender !== undefined && nationName(lender), asks ? plural(asks, 'ask') : step && spaced(step),
].filter(Boolean).join(', ');

export function describeTiming({ timing, missing }) {
  if (!timing) return h('section.timing', h('p', `Its timing is missing: ${missing}.`));
  return h('section.timing',
    h('p', `It waited ${ms(timing.wait_us)} at replica ${timing.replica}, most of all for `, h('b', timing.cause), '.',
      timing.batch && ` That is the wait of its whole batch of ${timing.batch}.`,
      timing.joined_us && ` This request was a repeat, which joined it after ${ms(timing.joined_us)}.`,
      timing.unanswered && ' This request ran out of time.',
      missing && ` There may be a longer wait: ${missing}.`),
    h('ol', timing.spans.map(span => h('li', h('span', name(span)), h('meter', { max: timing.wait_us, value: span.us, 'aria-hidden': 'true' }), h('span', ms(span.us))))),
    timing.trace_id && h('p', `Trace ${timing.trace_id}`));
}
