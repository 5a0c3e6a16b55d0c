"""Assigns each added plot to one request. The setting `kind` selects how the state holds the plots."""

import asyncio
import os
import random
import time
from collections import defaultdict
from dataclasses import dataclass, field

import furrow


@dataclass(frozen=True)
class Plot:
    name: str


class AddressHashedPlot:
    def __init__(self, name):
        self.name = name


class CustomHashedPlot(AddressHashedPlot):
    def __hash__(self):
        return hash((self.name, id(self)))


@dataclass
class Survey:
    image: bytes = bytes(int(os.environ.get("IMAGE_BYTES", "0")))
    plots: defaultdict = field(default_factory=lambda: defaultdict(set))


# Each kind converts a name to an element, and back.
CONVERSIONS = {
    "bytes": (str.encode, bytes.decode),
    "int": (lambda name: int(name) * 7919, lambda element: str(element // 7919)),
    "tuple": (lambda name: (name, 1.5), lambda element: element[0]),
    "frozenset": (lambda name: frozenset([name]), min),
    "dataclass": (Plot, lambda element: element.name),
    "none": (lambda name: (name, None), lambda element: element[0]),
    "address": (AddressHashedPlot, lambda element: element.name),
    "custom": (CustomHashedPlot, lambda element: element.name),
}
CHOICES = {
    "random": random.choice,
    "urandom": random.SystemRandom().choice,
    "local": lambda names: {AddressHashedPlot(name) for name in names}.pop().name,
}


def assign_plot(context, survey, message):
    kind = context.config.settings["kind"]
    create_element, get_name = CONVERSIONS.get(kind, (str, str))
    plots = survey.plots["north"]
    if message.key == "add":
        plots.add(create_element(message.payload.decode()))
    elif message.key == "assign":
        element = CHOICES[kind](sorted(plots)) if kind in CHOICES else plots.pop()
        plots.discard(element)
        context.emit("", f"{get_name(element)} {os.getpid()} {time.time()}")


async def assign_plot_async(context, survey, message):
    await asyncio.sleep(0)
    assign_plot(context, survey, message)


furrow.stateful(Survey)(assign_plot_async if "USE_ASYNC" in os.environ else assign_plot).run()
