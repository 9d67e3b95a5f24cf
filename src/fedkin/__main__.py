"""Entry point of `python -m fedkin`."""

from fedkin.cli import main

if __name__ == "__main__":
    main(prog_name="fedkin")
