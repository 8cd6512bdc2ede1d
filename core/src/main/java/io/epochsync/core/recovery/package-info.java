/** The pages of the change export, and the rules that rebuild a patient from them. */
package io.epochsync.core.recovery;
