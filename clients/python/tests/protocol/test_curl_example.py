import asyncio
import os
import re

import pytest
from cluster import REPOSITORY, get_module_path
from proxies import refuse_first_attempts

EXPECTED_LINES = [
    """Bob's receipt: {"amount":{"$int":"9007199254740993"},"outcome":"paid","settlement":[1,NUMBER]}""",
    """Alice's receipt: {"amount":30,"outcome":"paid","settlement":[1,NUMBER]}""",
    """Alice: {"$int":"18437736874454810622"} gold, 30 silver""",
    """Bob: {"$int":"9007199254740993"} gold, 970 silver""",
]


@pytest.mark.parametrize("notice", [(200, b'{"status":"maintenance"}'), (204, b""), (403, b"<h1>No</h1>")], ids=str)
async def test_swap_script_repeats_each_request_that_a_proxy_answers(notice, home, token, start_http_proxy):
    proxy = await start_http_proxy(refuse_first_attempts(notice))
    session_count = (await home.get_usage())["usage"]["session_count"]
    process = await asyncio.create_subprocess_exec(
        *(REPOSITORY / "examples/curl/swap.sh", get_module_path("swap-agent"), proxy.url),
        env=os.environ | {"KENVAT_TOKEN": token, "no_proxy": "*"},
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
    )
    output, _ = await process.communicate()
    [number] = set(re.findall(r'"settlement":\[1,(\d+)', output.decode()))
    expected_lines = [line.replace("NUMBER", number) for line in EXPECTED_LINES]
    assert (output.decode().splitlines()[1:], process.returncode) == (expected_lines, 0)
    assert (await home.get_usage())["usage"]["session_count"] == session_count
