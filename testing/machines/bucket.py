"""The wait for a bucket's first byte. nginx asks here before it answers a request, and is kept waiting."""

import asyncio
import contextlib
import random
import threading
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Bucket:
    """Each range is the least and the most seconds. Times are never scaled."""

    first_byte: tuple[float, float]
    tail: tuple[float, float]
    tail_share: float

    def delay(self, rng: random.Random) -> float:
        return rng.uniform(*(self.tail if rng.random() < self.tail_share else self.first_byte))

    def serve(self, socket: Path) -> None:
        """Until this process ends."""
        rng, loop = random.Random(), asyncio.new_event_loop()

        async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError, OSError):
                await reader.readuntil(b"\r\n\r\n")
                await asyncio.sleep(self.delay(rng))
                writer.write(b"HTTP/1.0 204 No Content\r\n\r\n")

        loop.run_until_complete(asyncio.start_unix_server(answer, socket, backlog=4096))
        threading.Thread(target=loop.run_forever, daemon=True).start()
