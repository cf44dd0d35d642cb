"""Runs the manual's programs with the wheel, outside the checkout."""

import os
import re
import subprocess
import sys

import pytest
from cluster import REPOSITORY, read_module

PROGRAMS = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/python-client.md").read_text(), re.DOTALL)


def run_python(*arguments, **options):
    result = subprocess.run([sys.executable, *arguments], capture_output=True, text=True, check=False, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result


def test_programs_of_the_manual_are_typed_and_run_with_the_wheel(cluster, token, tmp_path):
    project_directory, package_directory = REPOSITORY / "clients/python", tmp_path / "packages"
    run_python("-m", "pip", "wheel", "--no-deps", "--no-index", "--no-build-isolation", project_directory, cwd=tmp_path)
    [wheel_path] = tmp_path.glob("*.whl")
    version = re.search(r'^version = "(.*)"', (REPOSITORY / "Cargo.toml").read_text(), re.MULTILINE)[1]
    assert wheel_path.name == f"kenvat_client-{version}-py3-none-any.whl"
    run_python("-m", "pip", "install", "--no-deps", "--no-index", "--target", package_directory, wheel_path)

    (tmp_path / "swap-agent.wasm").write_bytes(read_module("swap-agent"))
    variables = {
        "PYTHONPATH": str(package_directory),
        "KENVAT_TOKEN": token,
        "KENVAT_URLS": ",".join(cluster.plain_urls),
    }
    options = {"cwd": tmp_path, "env": os.environ | variables}
    assert len(PROGRAMS) == 2
    for index, program in enumerate(PROGRAMS):
        (tmp_path / f"program_{index}.py").write_text(program)
        result = run_python("-W", "error", f"program_{index}.py", **options)
        assert result.stdout.splitlines() == re.findall(r"print\(.*  # (.*)", program)
        assert "Warning" not in result.stderr
    run_python("-m", "mypy", "--strict", *tmp_path.glob("program_*.py"), **options)

    (tmp_path / "mistake.py").write_text(PROGRAMS[0].replace("want=30", "want=[30]"))
    with pytest.raises(AssertionError, match=r"make_offer|want"):
        run_python("-m", "mypy", "--strict", "mistake.py", **options)
