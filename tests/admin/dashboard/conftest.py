import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

TIMEOUT_MILLISECONDS = 60_000
CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking"]


@pytest.fixture(scope="module")
def browser():
    assert shutil.which("chromium"), "install chromium"
    expect.set_options(timeout=TIMEOUT_MILLISECONDS)
    with sync_playwright() as playwright:
        path = shutil.which("chromium")
        yield playwright.chromium.launch(executable_path=path, args=CHROMIUM_ARGUMENTS)


@pytest.fixture
def page(browser):
    """A page in which no script may raise an error."""
    errors = []
    with browser.new_context() as context:
        new_page = context.new_page()
        new_page.on("pageerror", lambda error: errors.append(error))
        yield new_page
    assert errors == []
