"""Rewrites docs/reference.md from the commands and settings in the source."""

import ast
import inspect
import itertools
import json
from collections import defaultdict
from pathlib import Path

import click
import msgspec

from fedkin.attention.settings import RULE_PARAMETERS
from fedkin.cli import main
from fedkin.cluster.config import NodeConfig
from fedkin.protocol.messages import FederationSettings

REFERENCE_PATH = Path(__file__).parents[1] / "docs" / "reference.md"
INTRODUCTION = """\
# Command and settings reference

`python scripts/generate_reference.py` writes this page from the source. Every command has `--help`, and
reports an error on standard error with a nonzero exit status.

[Files and environment](#files-and-environment) · [Federation settings](#federation-settings) ·
[Node settings](#node-settings) · [Shared options](#shared-options) · [Commands](#commands)

## Files and environment

Each file also has a [`format_version`](architecture.md#formats).
`ca_certificate` is PEM text; without it, the system's CAs are trusted.

| File | Written by | Keys |
|---|---|---|
| `admin.toml` | `fedkin cluster` | `endpoints`, `admin_token`, `ca_certificate` |
| `CLIENT_ID.toml` | `fedkin client` | `endpoints`, `federation`, `client_id`, `token`, `ca_certificate` |
| `node.toml` | `fedkin cluster` | The [node settings](#node-settings) |

| Variable | Meaning |
|---|---|
| `FEDKIN_ADMIN_FILE` | The default of `--admin-file` |
| `FEDKIN_ETCD` | The etcd program that a node runs. The default is `etcd` on `PATH` |
| `FEDKIN_SKETCH_SEED` | For tests: a node gives new federations this seed instead of a secret one |
| `HTTPS_PROXY`, `NO_PROXY` | The proxy through which clients reach the cluster |
"""
COMMON_TITLE = "Common options"
MIN_COMMON_COMMAND_COUNT = 3
# Each section is identified by one of its options.
OPTION_GROUP_TITLES = {
    "--endpoint URL": "Endpoint options",
    "--neighbor-count INTEGER": "Settings options",
    "--catalog-column HEADER": "Catalog options",
    "--sales-options FILE": "Sales options",
}
# For fields without a docstring.
FIELD_DESCRIPTIONS = {
    "weighting_rule": "`adaptive`, `fedamp` or `fedaghn`; see [quality.md](quality.md).",
    "neighbor_count": "Largest number of neighbors in a model, from 1 to 256.",
    "upload_retention_s": "Time for which an upload's bytes stay at least.",
    "history_retention_s": "Time for which receipts and lineages stay.",
    "format_version": "3. Files with 1 or 2 are also read.",
    "cluster_id": "Random id that keeps nodes of different clusters apart.",
    "node_index": "This node's index in `members`.",
    "members": "Each node's `host`, `http_port`, `peer_port`, `etcd_client_port`, `etcd_peer_port` and "
    "optional `zone`.",
    "admin_token_hash": "SHA-256 of the admin token.",
    "peer_secret": "Secret with which nodes authenticate each other.",
    "tls": "`ca_file`, `certificate_file` and `key_file`. Required beyond loopback.",
    "scrub_bytes_per_s": "Rate at which the node rereads its fragments to find corrupt ones.",
}


def format_table(header, rows):
    def format_row(cells):
        return "| " + " | ".join(" ".join(str(cell).split()).replace("|", r"\|") for cell in cells) + " |"

    return "\n".join([format_row(header), "|" + "---|" * len(header), *map(format_row, rows)])


def format_settings(struct_type):
    statements = ast.parse(inspect.getsource(struct_type)).body[0].body
    descriptions = FIELD_DESCRIPTIONS | {
        field.target.id: following.value.value
        for field, following in itertools.pairwise(statements)
        if isinstance(field, ast.AnnAssign) and isinstance(following, ast.Expr)
    }
    rows = []
    for field in msgspec.structs.fields(struct_type):
        default = field.default_factory() if callable(field.default_factory) else field.default
        default = None if default is msgspec.UNSET else default
        text = "required" if field.required else "unset" if default is None else f"`{json.dumps(default)}`"
        rows.append([f"`{field.name}`", text, descriptions.get(field.name, "")])
    return format_table(["Setting", "Default", "Meaning"], rows)


def list_commands(context):
    """Return the context of each command below `context`."""
    group = context.command
    if not isinstance(group, click.Group):
        return [context]
    commands = {name: group.get_command(context, name) for name in group.list_commands(context)}
    children = [
        click.Context(command, context, name, **command.context_settings)
        for name, command in commands.items()
    ]
    return [leaf for child in children for leaf in list_commands(child)]


def list_options(context):
    """Return the synopsis and the description of each option, as `--help` prints them."""
    options = [option for option in context.command.params if isinstance(option, click.Option)]
    records = filter(None, (option.get_help_record(context) for option in options))
    return [(synopsis.replace(" RANGE", ""), text) for synopsis, text in records]


def group_shared_options(contexts):
    """Return the options of several commands by section title. The same commands take all of a section."""
    commands_by_option = defaultdict(list)
    for context in contexts:
        for option in list_options(context):
            commands_by_option[option].append(context.command_path)
    titles = {
        tuple(commands): OPTION_GROUP_TITLES[synopsis]
        for (synopsis, _), commands in commands_by_option.items()
        if synopsis in OPTION_GROUP_TITLES
    }
    groups = {title: [] for title in (COMMON_TITLE, *OPTION_GROUP_TITLES.values())}
    for option, commands in commands_by_option.items():
        if tuple(commands) in titles:
            groups[titles[tuple(commands)]].append(option)
        elif len(commands) >= MIN_COMMON_COMMAND_COUNT:
            groups[COMMON_TITLE].append(option)
    return groups


def format_options(options):
    return "\n".join(f"- `{synopsis}` {' '.join(text.split())}" for synopsis, text in options)


def format_command(context, groups):
    options = list_options(context)
    shared_names = [f"`{option[0].split()[0]}`" for option in options if option in groups[COMMON_TITLE]]
    shared_names += [
        f"[{title.lower()}](#{title.lower().replace(' ', '-')})"
        for title in OPTION_GROUP_TITLES.values()
        if groups[title][0] in options
    ]
    shared_options = set(itertools.chain(*groups.values()))
    arguments = [piece for piece in context.command.collect_usage_pieces(context) if piece != "[OPTIONS]"]
    paragraphs = [
        f"### `{' '.join([context.command_path, *arguments])}`",
        inspect.cleandoc(context.command.help or "").replace("\b\n", ""),
        format_options(option for option in options if option not in shared_options),
        shared_names and f"Shared: {', '.join(shared_names)}.",
    ]
    return "\n\n".join(filter(None, paragraphs))


def create_reference():
    rule_rows = [
        [
            f"`{rule}`",
            f"`{name}`",
            f"{parameter.default:g}",
            f"{parameter.minimum:g} to {parameter.maximum:g}",
        ]
        for rule, parameters in RULE_PARAMETERS.items()
        for name, parameter in parameters.items()
    ]
    contexts = list_commands(click.Context(main, info_name="fedkin"))
    groups = group_shared_options(contexts)
    sections = [
        INTRODUCTION.rstrip(),
        "## Federation settings",
        "They are set by `fedkin federation create` and `configure`, and apply at once.",
        format_settings(FederationSettings),
        format_table(["Rule", "Parameter", "Default", "Range"], rule_rows),
        "## Node settings",
        "They are read from `node.toml` at start. Put a new key above the file's first table.",
        format_settings(NodeConfig),
        "## Shared options",
        *(f"### {title}\n\n{format_options(options)}" for title, options in groups.items()),
        "## Commands",
        *(format_command(context, groups) for context in contexts),
    ]
    return "\n\n".join(sections) + "\n"


if __name__ == "__main__":
    REFERENCE_PATH.write_text(create_reference(), "utf-8")
