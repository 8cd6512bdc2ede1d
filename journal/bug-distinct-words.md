# T51: an import with 1.6 million distinct words caused a crash loop

Found by an independent tester (a model). Nodes with 384 MiB exited at the checkpoint that encoded the change, also after a restart.

- **Cause.** The hash table of a block's words took up to 128 bytes for each, and further arrays about 40.
- **Fix.** `SymbolTable` hashes at most 262,142 symbols, and appends later ones without a lookup. From that many distinct words, or a
  million words in all, `TextSequence` takes the rest of each value as one word. Existing readers decode both.
- **Tests.** `ChangeBlockTest.millionsOfWordsNeedBoundedMemory` and `manyDistinctNamesNeedBoundedMemory`,
  the tester's case `distinct_words_heap_exhaustion`.
- **Cost.** Two comparisons for each word. Such a block compresses less. Not measured.
