# reformatted-message-is-taken: a rejected sese.023 was taken if only its white space differed

A lead of the tenth hunt.

- **How it showed.** A message was rejected for a party that the directory lacked. Once that was listed, the same message with other line ends was saved, though the firm may have booked it anew.
- **Cause.** A refusal was kept under the hash of the document's text.
- **Fix.** The hash is of its elements, attributes and trimmed texts, which is all that the reader sees.
- **Cost.** Each message is parsed once more. It was not timed.
- **Tests.** `TestReplays/ARefusalStands` and `TestAFingerprintIsOfWhatADocumentSays`.
