"""Steps and test data that the dashboard's tests share."""

import numpy as np
from safetensors.numpy import save

from tests.http.raw_client import create_parameters

PARAMETER_COUNT = 64


def create_groups(sizes):
    generator = np.random.default_rng(0)
    labels = np.repeat(np.arange(len(sizes)), sizes)
    centers = generator.normal(size=(len(sizes), PARAMETER_COUNT))
    noise = 0.2 * generator.normal(size=(len(labels), PARAMETER_COUNT))
    return labels, (centers[labels] + noise).astype("f4")


def send_sync(client, sequence, weight):
    body = save(create_parameters(size=PARAMETER_COUNT) | {"weight": weight})
    response = client.send("PUT", f"/uploads/{sequence}?return=model", body)
    assert response.status == 200, response.body


def get_card(page, label):
    return page.locator(f'section[aria-label="{label}"]')


def get_tile(page, label):
    return get_card(page, label).locator(".tile-value")


def submit_text(page, selector, text):
    page.fill(selector, text)
    page.press(selector, "Enter")


def open_dashboard(page, cluster, fragment=""):
    page.goto(f"{cluster.endpoints[0]}/{fragment}")
    submit_text(page, "#token", cluster.admin_token)
