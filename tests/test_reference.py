from scripts.generate_reference import REFERENCE_PATH, create_reference


def test_reference_matches_the_commands_and_settings():
    assert REFERENCE_PATH.read_text("utf-8") == create_reference(), "run python scripts/generate_reference.py"
