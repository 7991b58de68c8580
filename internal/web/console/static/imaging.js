// What an image must be like. Orders and campaigns ask for it in the same words.

import { field, h, numberField, select, show } from './dom.js';
import { mayHurry } from './live.js';

export const priorityField = chosen => field('Priority', h('select', { name: 'priority' }, h('option', { value: '' }, 'routine'),
  h('option', { value: 'urgent', disabled: !mayHurry(), selected: chosen === 'urgent' }, mayHurry() ? 'urgent' : 'urgent: not with this token')));

export const borrowingField = (placeholder = 'any') => numberField('Borrow at most, s', 'max_borrowed_s', {
  min: 0, max: 2e9, placeholder, title: 'Seconds of work on borrowed quota, for a whole campaign or all capped orders with one label. 0 forbids borrowing',
});
export const borrowingOf = ({ elements: { max_borrowed_s: { value } } }) => ({ max_borrowed_s: value === '' ? undefined : +value });

// imagingOptions folds its fields, and any more, behind a line that says how they stand.
export function imagingOptions(...more) {
  const line = h('span');
  const details = h('details.options', h('summary', line), h('div.fields',
    field('Sensor', select({ name: 'sensor' }, [['', 'any'], ['optical', 'optical'], ['radar', 'radar']])),
    numberField('Least sun, °', 'min_sun_deg', { min: 0, max: 90, step: 'any', placeholder: 10 }),
    numberField('Widest angle, °', 'max_off_nadir_deg', { min: 1, max: 45, step: 'any', placeholder: 45 }),
    numberField('Seconds', 'duration_s', { min: 1, max: 3600, value: 4, required: true }),
    numberField('Energy, J', 'energy_j', { min: 0, max: 2e9, placeholder: '200 a second' }),
    numberField('Storage, MB', 'storage_mb', { min: 0, max: 2e9, placeholder: '100 a second' }),
    field('Prefer', select({ name: 'prefer' }, [['', 'earliest'], ['best_angle', 'best angle'], ['steepest', 'steepest']])), borrowingField(), more));
  const describe = () => {
    const value = name => details.querySelector(`[name=${name}]`).value || details.querySelector(`[name=${name}]`).placeholder;
    show(line, [`${value('duration_s')} s`, value('sensor') || 'any sensor', value('sensor') !== 'radar' && `sun ≥ ${value('min_sun_deg')}°`,
      `off nadir ≤ ${value('max_off_nadir_deg')}°`, value('max_borrowed_s') !== 'any' && `borrows ≤ ${value('max_borrowed_s')} s`].filter(Boolean).join(' · '));
  };
  details.addEventListener('change', describe);
  details.addEventListener('invalid', () => { details.open = true; }, true);
  describe();
  return details;
}

// imagingOf reads a form with those fields. What is blank is left to the node.
export function imagingOf({ elements }) {
  const number = name => [name, elements[name].value === '' ? undefined : +elements[name].value];
  return {
    sensor: elements.sensor.value || undefined, prefer: elements.prefer.value || undefined,
    ...Object.fromEntries(['min_sun_deg', 'max_off_nadir_deg', 'duration_s', 'energy_j', 'storage_mb'].map(number)),
  };
}
