// Bundles ol.js, and gathers the licences of all that goes into it.

import { build } from 'esbuild';
import { readFileSync, readdirSync, writeFileSync } from 'node:fs';

const read = path => readFileSync(path, 'utf8');

// The console's security policy makes parsing markup an error. Where these parts
// of OpenLayers assign to innerHTML, what they assign is plain text.
const textOnly = {
  name: 'text only',
  setup: bundler => bundler.onLoad({ filter: /ol\/(control\/(ScaleLine|Attribution)|render\/canvas)\.js$/ },
    ({ path }) => ({ contents: read(path).replaceAll('.innerHTML', '.textContent') })),
};

const { metafile } = await build({
  entryPoints: ['ol.js'], outfile: 'out/ol.js', bundle: true, minify: true, format: 'esm', legalComments: 'none', metafile: true, plugins: [textOnly],
});
if (read('out/ol.js').includes('innerHTML')) throw new Error('the bundle parses markup, which the console forbids');

const used = Object.keys(metafile.outputs['out/ol.js'].inputs).flatMap(path => path.match(/^node_modules\/[^/]+/) ?? []);
const licences = [...new Set(used)].sort().map(folder => {
  const { name, version } = JSON.parse(read(`${folder}/package.json`));
  return `== ${name} ${version}\n\n${read(`${folder}/${readdirSync(folder).find(file => /^licen[cs]e/i.test(file))}`)}`;
});
writeFileSync('out/licences.txt', ['== Coasts, borders and places\n\nThese are from Natural Earth, and in the public domain.\n', ...licences].join('\n'));
