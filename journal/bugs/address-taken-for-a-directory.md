# An address was taken for a directory

`backup create s3://bucket/all` made a local directory named `s3:`, and it and `backup verify` exited with 0. A scheduled job would have reported an off-site backup that lay on its own disk. Someone who used the product as a new operator found it.

`Path.of` accepts any such text, and folds the two slashes into one. A check in the backup's commands would have left the same fault in `export`, `--data-dir` and `certs`. So the parser's converter for every path refuses an address (`LocalPath`).

Refusing every name with a colon was rejected, because directories are often named after a time. An address is a scheme of two letters or more before `:/`, or one of the few that other backup tools write with no slash. `./` before the name still gives a local file.

`AddressTest` fails without the converter.
