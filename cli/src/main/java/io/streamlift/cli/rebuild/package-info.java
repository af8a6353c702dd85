/** The commands and files with which an operator rebuilds a lost registry. */
package io.streamlift.cli.rebuild;
