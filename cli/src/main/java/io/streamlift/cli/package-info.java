/** The command line. Commands parse, call another module and print; they hold no logic that a server relies on. */
package io.streamlift.cli;
