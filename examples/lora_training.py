"""Fine-tunes a pretrained text encoder with LoRA as one client. Needs `transformers` and `peft`.

    python examples/lora_training.py initialize initial.safetensors             # once, at head office
    python examples/lora_training.py train store-17.toml state reviews.csv      # on each client

The CSV file has the columns `text` and `label` (0 or 1). Every machine downloads the frozen encoder (90 MB)
itself. Only the LoRA matrices and the classifier are exchanged: 74,498 of 22.8 million parameters.
`fit` validates with about 40 more epochs a call. Without them, call `train_epoch` and `adapter.sync()`.
"""

import csv
import sys

import numpy as np
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForSequenceClassification, AutoTokenizer

from fedkin import Client, save_parameters
from fedkin.client.pytorch import TorchAdapter, export_parameters

MODEL_NAME = "sentence-transformers/all-MiniLM-L6-v2"


def create_module() -> torch.nn.Module:
    encoder = AutoModelForSequenceClassification.from_pretrained(MODEL_NAME, num_labels=2)
    return get_peft_model(encoder, LoraConfig(task_type="SEQ_CLS", r=8, target_modules=["query", "value"]))


def train_module(credentials_path: str, state_directory: str, data_path: str, sync_count: int = 8) -> None:
    with open(data_path, newline="", encoding="utf-8-sig") as file:
        examples = [(row["text"], int(row["label"])) for row in csv.DictReader(file)]
    tokenizer, module = AutoTokenizer.from_pretrained(MODEL_NAME), create_module()
    optimizer = torch.optim.AdamW([item for item in module.parameters() if item.requires_grad], lr=0.005)

    def compute_batch_loss(module: torch.nn.Module, rows: np.ndarray) -> torch.Tensor:
        texts, labels = zip(*(examples[row] for row in rows), strict=True)
        tokens = tokenizer(list(texts), padding=True, truncation=True, return_tensors="pt")
        return module(**tokens, labels=torch.tensor(labels)).loss

    def compute_loss(module: torch.nn.Module, rows: np.ndarray) -> float:
        return sum(len(batch) * compute_batch_loss(module, batch).item() for batch in split_rows(rows)) / len(
            rows
        )

    def train_epoch(module: torch.nn.Module, rows: np.ndarray) -> None:
        module.train()
        for batch in split_rows(rows[torch.randperm(len(rows)).numpy()]):
            optimizer.zero_grad()
            (compute_batch_loss(module, batch) + adapter.compute_proximal_loss()).backward()
            optimizer.step()

    with Client.from_credentials(credentials_path, state_directory) as client:
        adapter = TorchAdapter(client, module, keep_module=False)
        for _ in range(sync_count):
            model = adapter.fit(train_epoch, compute_loss, len(examples))
            print(f"version {model.version}: {len(model.lineage)} inputs, {model.choice.source}")


def split_rows(rows: np.ndarray, batch_size: int = 8) -> list[np.ndarray]:
    return [rows[start : start + batch_size] for start in range(0, len(rows), batch_size)]


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["initialize", path]:
            save_parameters(export_parameters(create_module()), path)
        case ["train", credentials_path, state_directory, data_path]:
            train_module(credentials_path, state_directory, data_path)
        case _:
            sys.exit(__doc__)
