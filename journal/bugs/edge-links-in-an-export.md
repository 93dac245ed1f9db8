# edge-links-in-an-export: a link in somebody else's export could make its auditor move or overwrite any file

## How it showed

In the attempt to break [edge-output-temporary](edge-output-temporary.md). An export had a link named `.replacing`, to the auditor's folder of keys. `korvane audit` moved every file of that folder into the export, and said nothing.
A link named `shard-0.report.tmp` had the audit of a shard write its report over the link's target. Reading a workload had the first fault too.

## Cause

Both names are fixed, and lie in a folder that may come from anybody. The code that finishes a replacement looked only whether its name was taken, and the report had not been given a new file like other output.

## Fix

`disk.FinishReplacing` refuses anything but a real folder. A shard's report goes by way of a new file with a random name.

## Tests

`TestFinishingAReplacementTakesNoFileFromAnotherFolder` printed `the reader's folder and the export have ;secret; (<nil>)`.
`TestAReportIsWrittenThroughNoLinkThatIsBesideIt` printed `the file that the link names now begins with "korvane shard report 1"`.

## Cost

An audit of a shard that is killed may leave a file named `.partial-*`, which the next one does not reuse.

## The attempt to break it

By reading, a second reader went through the other files that the audit and the members' commands create, and a real `.replacing` folder that holds links.
Scratch files and statements are written in new folders with random names, and a rename moves a link without following it. Nothing was found.
