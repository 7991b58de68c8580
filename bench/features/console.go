package main

import (
	"context"
	"fmt"

	"github.com/chromedp/chromedp"
)

// helpers are what the steps' scripts use. until returns the text of the first element that fits, once there is one.
const helpers = `
	const $ = selector => document.querySelector(selector);
	const until = async (selector, pattern = /./) => {
		for (;; await new Promise(later => setTimeout(later, 2))) if (pattern.test($(selector)?.textContent ?? '')) return $(selector).textContent.slice(0, 60);
	};
	const open = page => new Promise(opened => { onhashchange = opened; location.hash = page; });
	const upload = text => {
		const files = new DataTransfer();
		files.items.add(new File([text], 'sheet.csv'));
		[$('[name=file_label]').value, $('[name=way]').value, $('[type=file]').files] = ['console', 'in turn', files.files];
		$('[type=file]').dispatchEvent(new Event('change'));
	};
	const done = async () => (await until('.bulk .tools:not([inert])'), $('.outcome').textContent.slice(0, 60));
	window.confirm = () => true;
	HTMLAnchorElement.prototype.click = () => {};`

// console times each feature from the press to its outcome on the page. Its sheet has so many rows.
func (d *desk) console(rows int) []step {
	sheet := string(d.sheet(rows))
	script := func(name, body string) step {
		return step{"console " + name, 1, func(ctx context.Context) (string, error) {
			tab, stop := context.WithCancel(d.tab)
			defer context.AfterFunc(ctx, stop)()
			return chromedp.Run(tab, chromedp.Evaluate[string]("(async () => {"+helpers+body+"})()", chromedp.EvalAwaitPromise))
		}}
	}
	return []step{
		{"console start Chromium", 1, func(context.Context) (string, error) {
			browser, _ := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox)...)
			d.tab, _ = chromedp.NewContext(browser)
			return "", chromedp.Do(d.tab, chromedp.Navigate(d.access.Endpoints[0]+"/console/#token="+d.access.Token))
		}},
		script("sign in", `return until('h1')`),
		script("list a label that none has", `await open('orders?label=none'); return until('.list .empty', /No order matches/)`),
		script("list the sheet", `await open('orders?label=sheet'); return until('.list td.id')`),
		script("export the sheet", `$('#csv').click(); return done()`),
		script("ask before cancelling the sheet", `$('#cancel-all').click(); return done()`),
		script(fmt.Sprint("send a sheet of ", rows), fmt.Sprintf(`await open('orders?label=console'); upload(%q); return done()`, sheet)),
		script("send it with one more row", fmt.Sprintf(`upload(%q); return done()`, sheet+"1,,1,one more\n")),
		script("cancel it", `$('#cancel-all').click(); await done(); $('#cancel-these').click(); return done()`),
		script("open a refusal", `await open('orders?order=behind'); return until('.ways button')`),
		script("take its way out", `[...document.querySelectorAll('.ways button')].find(b => /urgent/.test(b.textContent)).click(); return until('[data-state=accepted], [data-state=sealed]')`),
		script("change that order", `$('.edit').click(); $('.change [name=duration_s]').value = 3; $('.change').requestSubmit(); return until('.facts', /Replaces|Would replace/)`),
	}
}
