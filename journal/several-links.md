# Several links, and two sockets

A GPU server has up to ten cards, and an agent used one. [The guide](../docs/guides/several-links.md) says what it does now.
