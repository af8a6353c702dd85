# An address was taken for a directory

`backup create s3://bucket/all` made a local directory named `s3:`, and it and `backup verify` exited with 0. A scheduled job would have reported an off-site backup that lay on its own disk. Someone who used the product as a new operator found it.

`Path.of` accepts any such text, and folds the two slashes into one. A check in the backup's commands would have left the same fault in `export`, `--data-dir` and `certs`. So the parser's converter for every path refuses an address (`LocalPath`).

Refusing every name with a colon was rejected, because directories are often named after a time. The first rule was a scheme before `:/`, and a reviewer passed it with `user@host:backups` and rclone's `r2:bucket`. So an address is now any name with a colon before its first slash, unless that stands between two pairs of digits. `./` before the name still gives a local file.

`AddressTest` fails without the converter.
