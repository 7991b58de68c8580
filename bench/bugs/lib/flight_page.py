"""Works the form on the console's Flight page."""
from browser import Browser
from ops import Accord, need, say


def open_flight(browser: Browser, a: Accord, replica: int = 0) -> None:
    """Signs in at nation 0, and waits for the form."""
    browser.sign_in("http://" + a.endpoints[0][replica], a.token(0), "flight")
    need(lambda: browser.run("!!document.querySelector('option[value=\"satellites/0\"]')"), 20, "the form")


def announce(browser: Browser, outcome: str, **fields: str) -> None:
    """Fills in some fields, presses Announce, and waits for an outcome that has those words."""
    for name, value in fields.items():
        browser.run(f"document.querySelector('[name={name}]').value = '{value}'")
    browser.run("document.querySelector('.outcome').replaceChildren()")
    browser.run("document.querySelector('[name=path]').form.querySelector('button').click()")
    need(lambda: outcome in browser.text(".outcome"), 15, "the words " + outcome)
    say(browser.text(".outcome"))
