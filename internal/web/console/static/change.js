// Changing an order: a new one replaces it, and inherits all that the form leaves blank.

import { field, form, h, numberField, timeField, timeOf } from './dom.js';
import { borrowingField, borrowingOf, priorityField } from './imaging.js';
import * as outbox from './outbox.js';

// changeForm tells onAnswer what came of the change, or nothing if the outbox says why there is no answer.
export function changeForm(order, onAnswer) {
  const element = form('request.change', async ({ duration_s, priority, note }) => {
    const { not_before, not_after } = element.elements;
    onAnswer(await outbox.send('orders', {
      replaces: [order.id], not_before: timeOf(not_before), not_after: timeOf(not_after),
      duration_s: +duration_s || undefined, priority: priority || 'routine', note, ...borrowingOf(element),
    }));
  },
  h('p.dim', 'What is blank stays as it is. If the change can’t be had, the order stays too.'),
  h('div.fields.halves', timeField('From, UTC', 'not_before'), timeField('Until', 'not_after')),
  h('div.fields', numberField('Seconds', 'duration_s', { min: 1, max: 3600, placeholder: order.duration_s }), priorityField(order.priority),
    borrowingField(order.max_borrowed_s), field('Note', h('input', { name: 'note', maxlength: 128, autocomplete: 'off', placeholder: order.note }))),
  h('button.primary', 'Replace'));
  return element;
}
