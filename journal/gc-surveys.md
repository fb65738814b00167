# `gc` acts only on a fresh and whole survey

## The problem

Separate tests, by models, found sixteen ways in which `gc` deleted what was needed, [A1](bugs/A1-loaded-version-falls-due.md) to A16. Most had one of three causes:
it decided once and acted much later, it took what it could not see for unneeded, or it knew a file only by its path. [The first design](gc.md) has the sweeps, which stay.

## The rule

1. The first survey fixes the candidates, and their files are hashed.
2. The sweep is posted. Every change after that needs a survey that began within half a second, or within three times what one takes. A survey can only take candidates away.
3. A survey that cannot read everything fails. If the fleet is in doubt, the run only keeps and restores.
4. A file whose bytes a staying version may have goes only once that one's is seen to be another file.
5. A file goes only while it has the stamp that was hashed. A deletion with no clear answer leaves its path announced.
6. Each publish or restoring leaves a confirmation, which voids a retirement that does not list it. A record's retirement is cleared only after that and a look at the sweeps, so `tag` can trust a record without listing anything.

## Options

Only the last column's designs were built; the others lost on paper.

| option | why not | instead |
| --- | --- | --- |
| Repeat a survey once it is a minute old. | A pause of seconds would still lose a pin. | Its life follows its cost, by the shorter of the last two, since one may hold a pause. |
| Withdraw the record first, and then ask the fleet. | A killed run needs the record to finish. | The record goes last. |
| Void a retirement by a confirmation's date. | Clocks differ, and a second is long. | The record lists those that it knew. Dates serve only for an earlier build's retirement. |
| List only their number, or a hash. | A version that is freed and published again has the same number. A run that is killed among them would void its own hash. | Their names, and a publisher deletes those that its own replaces. |
| Announce files by their content. | Every step has the same tokenizer, so every publisher would wait. | By path, in both letter cases. |
| Keep every file whose bytes a kept version has. | No folder would ever be emptied. | Rule 4. |
| Refuse to publish in a nested store. | Such stores exist already. | Their overlap keeps its files. |
| `untag URL` also removes the commit's URL. | A deployment may go by that. | `gc` names each. |

## How it was checked

A property test runs `gc`, `publish`, `tag`, `--pack`, restoring and uses against a bucket, and pauses, fails, delays or kills one of them at any request. Four of its cases are also run at every request in turn.
Its first two failures were its own. It did not count a paused run as one that follows a confirmation, and then did not count it as one that had begun.

It then passed 3,552 cases in a row. But a run of it is a weak guard: with three fixes taken out, 160 cases passed. The four that try every request, and the plain tests, each failed without their fixes.

## What remains

[A7b](bugs/A7b-deletion-under-way.md), [A10b](bugs/A10b-unseen-outer-store.md), [A12b](bugs/A12b-very-late-deletion.md) and [A17b](bugs/A17b-use-lost-without-trace.md).
