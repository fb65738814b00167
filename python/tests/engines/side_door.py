"""A middleware that stands for a front end of which Chainload has never heard."""

from starlette.responses import JSONResponse
from vllm import SamplingParams


class SideDoor:
    def __init__(self, app):
        self.app = app

    async def __call__(self, scope, receive, send):
        if scope.get("path") != "/side":
            return await self.app(scope, receive, send)
        answers = scope["app"].state.engine_client.generate("Hi", SamplingParams(max_tokens=1), "side")
        await JSONResponse({"text": [it.outputs[0].text async for it in answers]})(scope, receive, send)
